"""Reads of a table with a primary key through its index equal PostgreSQL's, and follow every acknowledged write."""

import concurrent.futures
import threading

import psycopg
import pytest

from harness import wait_until

KEYS_BY_TYPE = {
    "bigint": ["0", "-1", "9223372036854775807", "-9223372036854775807"],
    "text": ["''", "'a'", "'a '", "repeat('x', 2000) || 'b'"],
    "varchar(5)": ["'a'", "'ab'"],
    "char(3)": ["'a'", "'ab '"],
    "numeric": ["1.50", "1e20", "-0.001"],
    "numeric(6, 2)": ["1.5", "2"],
    "double precision": ["'-0'", "'NaN'", "1.5"],
    "real": ["0.5", "0.1"],
    "interval": ["'1 day'", "'1 month'"],
    "timestamptz": ["'2027-01-01 00:00+00'", "'infinity'"],
    "jsonb": ["""'{"a": 1.0}'""", "'[]'"],
    "int[]": ["'{1,2}'", "'{}'"],
}
PROBES_BY_TYPE = {
    "bigint": ["1.5", "0.0", "NULL"],
    "char(3)": ["'a  '"],
    "numeric": ["1.5", "100000000000000000000"],
    "numeric(6, 2)": ["1.500", "1.501", "2::int", "20000000"],
    "double precision": ["0"],
    "real": ["0.1::real", "0.5::float8"],
    "interval": ["'24 hours'", "'30 days'"],
    "jsonb": ["""'{"a": 1}'"""],
}


@pytest.mark.parametrize("key_type", KEYS_BY_TYPE)
def test_key_is_compared_as_in_postgres(connection, postgres, key_type):
    keys = KEYS_BY_TYPE[key_type]
    probes = keys + PROBES_BY_TYPE.get(key_type, [])
    conditions = [f"id = {probe}" for probe in probes] + [f"id IN ({', '.join(probes)}) AND n > 0"]
    results = []
    for database in connection, postgres:
        database.execute(f"CREATE TABLE t (n int, id {key_type} PRIMARY KEY)")
        database.execute("INSERT INTO t VALUES " + ", ".join(f"({n}, {key})" for n, key in enumerate(keys)))
        queries = [f"SELECT n, id::text FROM t WHERE {condition} ORDER BY n" for condition in conditions]
        results.append([database.execute(query).fetchall() for query in queries])
    assert results[0] == results[1]


def test_limit_continues_beyond_the_first_rows(connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, kind int)")
    connection.execute("INSERT INTO t SELECT n, n % 3 FROM generate_series(1, 30000) n")
    connection.execute("ALTER TABLE t ADD COLUMN added text DEFAULT 'x'")
    assert connection.execute("SELECT added FROM t LIMIT 1").fetchall() == [("x",)]
    assert len(set(connection.execute("SELECT id FROM t LIMIT 29999").fetchall())) == 29999
    assert sorted(connection.execute("SELECT kind FROM t LIMIT 40000").fetchall()) == sorted([(0,), (1,), (2,)] * 10000)
    assert len(connection.execute("SELECT FROM t LIMIT 20 OFFSET 29990").fetchall()) == 10
    rows = connection.execute("SELECT id FROM t WHERE id % 10000 = 1 LIMIT 5").fetchall()
    assert sorted(rows) == [(1,), (10001,), (20001,)]


def test_block_reads_one_state_of_the_table(cluster, connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, n int)")
    connection.execute("INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)")
    with connection.transaction():
        assert connection.execute("SELECT n FROM t WHERE id = 1").fetchall() == [(10,)]
        cluster.run_sql("UPDATE t SET n = 0 WHERE id = 1")
        cluster.run_sql("DELETE FROM t WHERE id = 2")
        cluster.run_sql("INSERT INTO t VALUES (0, 0)")
        expected = [(1, 10), (2, 20), (3, 30)]
        for clause in "WHERE id IN (0, 1, 2, 3)", "WHERE id IN (0, 1, 2, 3) AND 100 / n > 0", "LIMIT 3", "LIMIT 9", "":
            assert sorted(connection.execute(f"SELECT * FROM t {clause}").fetchall()) == expected, clause
    assert connection.execute("SELECT n FROM t WHERE id = 1").fetchall() == [(0,)]


@pytest.mark.memory(6)
def test_limit_needs_no_memory_for_the_table(start_cluster):
    cluster = start_cluster(workers=1, heap_options={"FRONTEND": "-Xmx256m"})
    cluster.run_sql("CREATE TABLE t (id int PRIMARY KEY, note text)")
    for first_id in range(0, 600_000, 20_000):
        ids = f"generate_series({first_id}, {first_id + 19_999}) n"
        cluster.run_sql(f"INSERT INTO t SELECT n, rpad(n::text, 200, 'x') FROM {ids}")
    assert len(cluster.run_sql("SELECT * FROM t LIMIT 1")) == 1


@pytest.mark.cpu_load(4)
def test_read_follows_acknowledged_writes_through_a_failover(start_cluster):
    cluster = start_cluster(workers=1, log_servers=3)
    cluster.run_sql("CREATE TABLE t (id int PRIMARY KEY, n int)")
    cluster.run_sql("INSERT INTO t SELECT id, 0 FROM generate_series(0, 9999) id")
    acknowledged = [0] * 4
    is_stopped = threading.Event()

    def write_and_read(writer_index):
        with cluster.connect() as connection:
            while not is_stopped.is_set():
                other_index = (writer_index + 1) % len(acknowledged)
                minimum = acknowledged[other_index]
                value = acknowledged[writer_index] + 1
                try:
                    query = "SELECT n FROM t WHERE id IN (%s, %s)"
                    rows = connection.execute(query, [other_index, other_index + 5000]).fetchall()
                    assert len(rows) == 2 and rows[0] == rows[1] and rows[0][0] >= minimum, (rows, minimum)
                    update = "UPDATE t SET n = %s WHERE id IN (%s, %s)"
                    connection.execute(update, [value, writer_index, writer_index + 5000])
                    acknowledged[writer_index] = value
                except psycopg.Error as error:
                    assert (error.sqlstate or "").startswith(("08", "40", "57P")), error

    def wait_for_writes():
        target = max(acknowledged) + 30
        return wait_until(lambda: min(acknowledged) >= target or any(task.done() for task in tasks), 120, 0.05)

    with concurrent.futures.ThreadPoolExecutor(len(acknowledged)) as pool:
        tasks = [pool.submit(write_and_read, index) for index in range(len(acknowledged))]
        try:
            assert wait_for_writes()
            query = "SELECT node_id FROM termflow.nodes WHERE role = 'log' AND is_leader"
            cluster.kill_nodes(wait_until(lambda: cluster.run_sql(query), 60)[0][0])
            assert wait_for_writes()
        finally:
            is_stopped.set()
        for task in tasks:
            task.result()
