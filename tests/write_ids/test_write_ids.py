"""A write id makes an identical retry harmless, and refuses any other write."""

import psycopg
import pytest


@pytest.fixture(params=["id int", "id int PRIMARY KEY"], ids=["stream", "keyed"])
def table_columns(request, connection):
    for name in ("events", "audit"):
        connection.execute(f"CREATE TABLE {name} ({request.param}, note text)")
    return f"{request.param}, note text"


def run_queries(cluster, *queries):
    """Returns the command tags of the writes, or the SQLSTATE of the first error. Uses a new connection."""
    tags = []
    with cluster.connect() as connection:
        try:
            for query in queries:
                cursor = connection.execute(query)
                tags.append(cursor.statusmessage)
                while cursor.nextset():
                    tags.append(cursor.statusmessage)
        except psycopg.Error as error:
            return error.sqlstate
    return [tag for tag in tags if tag.startswith(("INSERT", "UPDATE", "DELETE"))]


def read_ids(connection, table="events"):
    return [row[0] for row in connection.execute(f"SELECT id FROM {table} ORDER BY id")]


SET_ID = "SET termflow.write_id = 'loader:1'"


def format_insert(row_id, table="events"):
    return f"INSERT INTO {table} VALUES ({row_id})"


@pytest.mark.parametrize(
    ("original", "other"),
    [
        ([format_insert(1)], [format_insert(2)]),
        ([format_insert(1)], [f"{format_insert(2)}; {format_insert(3)}"]),
        ([format_insert(1)], [f"{format_insert(2)}; {format_insert(3, 'audit')}; {format_insert(4)}"]),
        (["BEGIN", format_insert(1), "COMMIT"], ["BEGIN", format_insert(2), "COMMIT"]),
        (["BEGIN", format_insert(1), "COMMIT"], ["BEGIN", format_insert(1), format_insert(2), "COMMIT"]),
        (
            ["BEGIN", format_insert(1), "COMMIT"],
            ["BEGIN", "DROP TABLE events", "CREATE TABLE events (id int)", format_insert(2), "COMMIT"],
        ),
    ],
)
def test_reused_id_with_other_statements_is_refused(cluster, connection, table_columns, original, other):
    assert run_queries(cluster, SET_ID, *original) == ["INSERT 0 1"]
    assert run_queries(cluster, SET_ID, *other) == "22023"
    assert run_queries(cluster, SET_ID, *original) == ["INSERT 0 1"]
    assert (read_ids(connection), read_ids(connection, "audit")) == ([1], [])


def test_parameters_are_compared_by_value(connection, table_columns):
    for placeholder in ("%t", "%b"):
        connection.execute(SET_ID)
        assert connection.execute(f"INSERT INTO events VALUES ({placeholder}, %s)", [1, "a"]).rowcount == 1
    for parameters in ([2, "a"], [1, "b"], [1, None]):
        connection.execute(SET_ID)
        with pytest.raises(psycopg.errors.InvalidParameterValue, match='"loader:1" was already used'):
            connection.execute("INSERT INTO events VALUES (%s, %s)", parameters)
    assert read_ids(connection) == [1]


def test_copy_data_is_compared_whatever_its_message_sizes(connection, table_columns):
    def copy_data(data, message_length):
        connection.execute(SET_ID)
        with connection.cursor() as cursor:
            with cursor.copy("COPY events (id) FROM STDIN") as copy:
                for start in range(0, len(data), message_length):
                    copy.write(data[start : start + message_length])
            return cursor.rowcount

    data = "".join(f"{row_id}\n" for row_id in range(50_000))
    assert [copy_data(data, 100_000), copy_data(data, 777)] == [50_000, 50_000]
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        copy_data(data.replace("\n25000\n", "\n95000\n"), 100_000)
    assert read_ids(connection) == list(range(50_000))


def test_retry_with_volatile_values_succeeds(cluster, connection):
    connection.execute("CREATE TABLE events (id uuid DEFAULT gen_random_uuid(), created timestamptz, row_count int)")
    insert = "INSERT INTO events (created, row_count) SELECT now(), count(*) FROM events"
    assert run_queries(cluster, SET_ID, insert) == ["INSERT 0 1"]
    stored = connection.execute("TABLE events").fetchall()
    assert run_queries(cluster, f"{SET_ID}; /* attempt 2 */ {insert} -- trace 7") == ["INSERT 0 1"]
    assert connection.execute("TABLE events").fetchall() == stored


@pytest.mark.parametrize(
    "separator", ["", "FLUSH;", "SELECT count(*) FROM events;", "COMMENT ON TABLE events IS 'loaded';"]
)
def test_id_covers_the_later_writes_of_its_query(cluster, connection, table_columns, separator):
    query = (
        f"{SET_ID}; {format_insert(1)}; {separator} INSERT INTO events SELECT generate_series(2, 3);"
        f"{format_insert(4, 'audit')}; {separator} {format_insert(5)}; {format_insert(6, 'audit')}"
    )
    for _ in range(3):
        assert run_queries(cluster, query) == ["INSERT 0 1", "INSERT 0 2"] + ["INSERT 0 1"] * 3
    assert (read_ids(connection), read_ids(connection, "audit")) == ([1, 2, 3, 5], [4, 6])


def test_id_covers_a_pipeline(connection, table_columns):
    for _ in range(2):
        with connection.pipeline():
            connection.execute(SET_ID)
            connection.cursor().executemany("INSERT INTO events VALUES (%s)", [[row_id] for row_id in range(100)])
    assert read_ids(connection) == list(range(100))


def test_repeated_query_increments_a_counter_once(cluster, connection, table_columns):
    connection.execute("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (1, 0)")
    query = f"{SET_ID}; {format_insert(1)}; UPDATE counters SET total = total + 1 WHERE total < 1000"
    assert [run_queries(cluster, query) for _ in range(2)] == [["INSERT 0 1", "UPDATE 1"]] * 2
    assert run_queries(cluster, query.replace("events", "audit")) == "22023"
    assert (connection.execute("SELECT total FROM counters").fetchall(), read_ids(connection, "audit")) == ([(1,)], [])


@pytest.mark.parametrize(
    "other_writes",
    [
        [],
        [format_insert(3), format_insert(2, "audit")],
        [format_insert(2), format_insert(2, "audit"), format_insert(3)],
    ],
    ids=["fewer", "other", "more"],
)
def test_other_writes_after_a_repeat_are_refused(cluster, connection, table_columns, other_writes):
    first_write = f"{SET_ID}; {format_insert(1)}"
    assert run_queries(cluster, f"{first_write}; {format_insert(2)}; {format_insert(2, 'audit')}") == ["INSERT 0 1"] * 3
    assert run_queries(cluster, "; ".join([first_write, *other_writes])) == "22023"
    assert (read_ids(connection), read_ids(connection, "audit")) == ([1, 2], [2])


def test_every_written_table_has_the_id(cluster, connection, table_columns):
    run_queries(cluster, f"SET termflow.write_id = 'loader:2'; {format_insert(1, 'audit')}; {format_insert(1)}")
    for sequence in (1, 2):
        assert run_queries(cluster, f"SET termflow.write_id = 'loader:{sequence}'; {format_insert(2)}") == "22023"
    assert read_ids(connection) == [1]


def test_writes_of_a_producer_have_one_partition(connection):
    connection.execute("CREATE TABLE audit (id int); CREATE TABLE events (id int) WITH (partitions = 8)")
    for producer in ("gateway", "scanner", "customs"):
        partitions = set()
        for sequence, prefix in enumerate(["", f"{format_insert(0, 'audit')};", f"{format_insert(0)}; FLUSH;"]):
            connection.execute(f"SET termflow.write_id = '{producer}:{sequence}'; {prefix} {format_insert(1)}")
            partitions.add(connection.execute("SHOW termflow.last_write").fetchone()[0].split(":")[0])
        assert len(partitions) == 1


@pytest.mark.parametrize(("first_row_count", "second_row_count"), [(1, 42_000), (42_000, 1)])
def test_retry_can_reach_the_size_limit_at_another_statement(cluster, connection, first_row_count, second_row_count):
    connection.execute("CREATE TABLE events (id int, note text)")
    copy = "INSERT INTO events SELECT {}, note FROM source"
    for row_count in (first_row_count, second_row_count):
        connection.execute(f"""CREATE OR REPLACE VIEW source AS
            SELECT repeat('x', 1000) || id AS note FROM generate_series(1, {row_count}) id""")
        tags = run_queries(cluster, f"{SET_ID}; {copy.format(1)}; {copy.format(2)}")
        assert tags == [f"INSERT 0 {first_row_count}"] * 2
    assert connection.execute("SELECT count(*) FROM events").fetchone() == (2 * first_row_count,)


def test_repeat_never_returns_rows_that_it_did_not_store(cluster, connection, table_columns):
    query = f"{SET_ID}; {format_insert(1)}; {format_insert(2, 'audit')} RETURNING id"
    assert [run_queries(cluster, query) for _ in range(2)] == [["INSERT 0 1"] * 2, "0A000"]
    assert read_ids(connection, "audit") == [2]


@pytest.mark.parametrize("write", [[format_insert(1)], ["BEGIN", format_insert(1), format_insert(2), "COMMIT"]])
def test_retry_after_a_rotation_names_the_renamed_table(cluster, connection, table_columns, write):
    run_queries(cluster, SET_ID, *write)
    run_queries(cluster, "ALTER TABLE events RENAME TO old_events", f"CREATE TABLE events ({table_columns})")
    # This connection has created the first table of that name, and not the second.
    connection.execute(SET_ID)
    with pytest.raises(psycopg.errors.InvalidParameterValue, match='already applied to table "old_events"'):
        for statement in write:
            connection.execute(statement)
    assert read_ids(connection) == []
    assert run_queries(cluster, SET_ID, format_insert(7)) == ["INSERT 0 1"]


def test_job_that_creates_its_table_can_use_a_fixed_id(cluster, connection):
    load = [SET_ID, format_insert(1, "staging")]
    for run in range(3):
        assert run_queries(cluster, "CREATE TABLE staging (id int)", *load) == ["INSERT 0 1"]
        assert run_queries(cluster, *load) == ["INSERT 0 1"]
        connection.execute(f"ALTER TABLE staging RENAME TO run_{run}")
        assert read_ids(connection, f"run_{run}") == [1]
