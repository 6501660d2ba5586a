"""Compares reads through ordered indexes with PostgreSQL and with reads that scan."""

import psycopg
import pytest

from harness import wait_until
from reads.index_workload import TABLE_DEFINITION, QueryGenerator, build_upsert, check_query, normalize_rows

ROW_COUNT = 20_000
# The limit keeps outer filters and limits from the scan.
UNINDEXED_ROWS = "(SELECT * FROM indexed LIMIT 1000000) scanned"


def create_views(connection, postgres, generator):
    for database in (connection, postgres):
        database.execute("SET TIME ZONE 'UTC'")
        database.execute(TABLE_DEFINITION)
        for first_id in range(0, generator.row_count, 5000):
            database.execute(build_upsert(first_id, first_id + 4999, 1, 0))
    postgres.execute("ANALYZE loads")
    connection.execute("CREATE MATERIALIZED VIEW indexed WITH (parallelism = 2) AS SELECT * FROM loads")
    generator.create_indexes(connection, "indexed")


def apply_change(connection, postgres, generator):
    statement = generator.generate_change()
    connection.execute(statement)
    postgres.execute(statement)
    connection.execute("FLUSH")


def explain_query(connection, query):
    return "\n".join(line for (line,) in connection.execute(f"EXPLAIN {query}"))


def get_state_bytes(connection):
    return connection.execute("SELECT state_bytes FROM termflow.views WHERE view_name = 'indexed'").fetchone()[0]


def test_indexed_reads_equal_postgres(connection, postgres):
    generator = QueryGenerator(1, ROW_COUNT)
    create_views(connection, postgres, generator)
    queries = []
    for _ in range(10):
        for _ in range(150):
            queries.append(generator.generate_query())
            check_query(connection, postgres, queries[-1])
        apply_change(connection, postgres, generator)
    plans = [explain_query(connection, query.replace("RELATION", "indexed")) for query in queries[:200]]
    assert sum("index=" in plan for plan in plans) > 160


def test_joins_equal_postgres(connection, postgres):
    generator = QueryGenerator(2, ROW_COUNT, ["code", "token", "amount", "speed", "plate", "seen_at", "delay"])
    create_views(connection, postgres, generator)
    for _ in range(3):
        for _ in range(120):
            check_query(connection, postgres, generator.generate_join())
        apply_change(connection, postgres, generator)


def test_pinned_reads_equal_scans(cluster, connection, postgres):
    """The tasks have the recent pinned epochs, and the oldest one is loaded from its checkpoint."""
    generator = QueryGenerator(3, ROW_COUNT, ["code", "label", "seen_at"])
    create_views(connection, postgres, generator)
    with cluster.connect() as reader:
        for change_count in (1, 2, 3, 8):
            queries = [generator.generate_query() for _ in range(40)]
            scanned = [query.replace("RELATION", UNINDEXED_ROWS) for query in queries]
            expected = [normalize_rows(connection.execute(query).fetchall()) for query in scanned]
            with reader.transaction():
                reader.execute("SELECT * FROM termflow.get_epoch('indexed')")
                for _ in range(change_count):
                    apply_change(connection, postgres, generator)
                for query, rows in zip(queries, expected, strict=True):
                    assert normalize_rows(reader.execute(query.replace("RELATION", "indexed")).fetchall()) == rows, (
                        query
                    )
    assert "index=" not in explain_query(connection, f"SELECT * FROM {UNINDEXED_ROWS} WHERE code = 1")


def test_explain_names_index(connection):
    connection.execute("CREATE TABLE trips (id int PRIMARY KEY, driver_id bigint, name varchar(9), fare numeric(8, 2))")
    connection.execute("CREATE MATERIALIZED VIEW indexed AS SELECT * FROM trips")
    connection.execute("CREATE MATERIALIZED VIEW drivers AS SELECT driver_id, count(*) FROM trips GROUP BY 1")
    connection.execute("CREATE INDEX by_driver ON indexed (driver_id, fare DESC NULLS LAST)")
    connection.execute("CREATE INDEX by_name ON indexed (name)")
    assert connection.execute("SELECT indexdef FROM pg_indexes WHERE indexname = 'by_driver'").fetchall() == [
        ("CREATE INDEX by_driver ON public.indexed USING btree (driver_id, fare DESC NULLS LAST)",)
    ]
    join = "SELECT * FROM indexed JOIN drivers USING (driver_id)"
    for query, expected in {
        "SELECT * FROM indexed WHERE id IN (1, 2)": "index=(key lookup)",
        "SELECT * FROM indexed WHERE id BETWEEN 1 AND 9": "index=(key order)",
        "SELECT * FROM indexed ORDER BY id DESC LIMIT 5": "index=(key order)",
        "SELECT * FROM indexed WHERE driver_id = 4 AND fare > 1.005": "index=by_driver",
        "SELECT * FROM indexed WHERE (driver_id, fare) > (4, 2) ORDER BY driver_id LIMIT 5": "index=by_driver",
        "SELECT * FROM indexed WHERE name = 'a'::text": "index=by_name",
        "SELECT * FROM indexed WHERE name LIKE 'ab%'": "index=by_name",
        "SELECT max(name) FROM indexed": "index=by_name",
        f"{join} WHERE id = 3": "keys_from=[indexed.driver_id] index=(key lookup)",
        f"{join} WHERE count = 2 AND driver_id < 9": "index=by_driver",
        f"{join} ORDER BY name LIMIT 10": "first_rows=10 index=by_name",
    }.items():
        assert expected in explain_query(connection, query), query
    assert "index=" not in explain_query(connection, "SELECT * FROM indexed WHERE fare > 3")


def test_index_on_jsonb_is_refused(connection):
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body jsonb)")
    connection.execute("CREATE MATERIALIZED VIEW indexed AS SELECT * FROM documents")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match='column "body" of type jsonb'):
        connection.execute("CREATE INDEX ON indexed (body)")


def test_index_counts_in_state_bytes_without_reads(connection, postgres):
    generator = QueryGenerator(4, ROW_COUNT, [])
    create_views(connection, postgres, generator)
    initial_bytes = get_state_bytes(connection)

    def measure_growth():
        connection.execute("UPDATE loads SET region = coalesce(region, 0) # 1 WHERE id = 1")
        connection.execute("FLUSH")
        return get_state_bytes(connection) - initial_bytes

    with connection.transaction():
        connection.execute("CREATE INDEX by_url ON indexed (url)")
        connection.execute("CREATE INDEX by_code ON indexed (code)")
    assert measure_growth() > 100 * ROW_COUNT
    connection.execute("DROP INDEX by_url")
    assert wait_until(lambda: measure_growth() < 100 * ROW_COUNT, 60)


def test_indexed_reads_equal_postgres_through_faults(start_cluster, postgres):
    cluster = start_cluster(workers=4)
    generator = QueryGenerator(5, ROW_COUNT, ["code", "url", "speed", "seen_at"])

    def kill_owner():
        node_id = cluster.run_sql("SELECT node_id FROM termflow.tasks WHERE view_name = 'indexed'")[0][0]
        cluster.kill_nodes(node_id)
        return node_id

    with cluster.connect() as connection:
        create_views(connection, postgres, generator)
        # A view with this freshness has standbys at any size.
        connection.execute("ALTER MATERIALIZED VIEW indexed SET (freshness = '500 ms')")
        for fault in ["kill", "RESET", "SET (parallelism = 3)", "kill", "SET (parallelism = 1)", "RESET"]:
            apply_change(connection, postgres, generator)
            killed_node_id = kill_owner() if fault == "kill" else None
            if killed_node_id is None:
                connection.execute(f"ALTER MATERIALIZED VIEW indexed {fault}")
            for _ in range(2):
                for _ in range(40):
                    check_query(connection, postgres, generator.generate_query())
                apply_change(connection, postgres, generator)
            if killed_node_id is not None:
                cluster.start_node(killed_node_id)


def test_key_order_does_not_count_in_state_limit(connection):
    connection.execute("CREATE TABLE pages (url text)")
    connection.execute("INSERT INTO pages SELECT repeat('a', 100) || n FROM generate_series(1, 50000) n")
    connection.execute("CREATE MATERIALIZED VIEW indexed AS SELECT url, count(*) FROM pages GROUP BY url")
    initial_bytes = get_state_bytes(connection)
    connection.execute(f"ALTER MATERIALIZED VIEW indexed SET (state_limit = '{initial_bytes // 1024 + 2048}kB')")
    for offset in range(10):
        assert len(connection.execute(f"SELECT * FROM indexed ORDER BY url LIMIT 1 OFFSET {offset}").fetchall()) == 1
        connection.execute("INSERT INTO pages VALUES ('a')")
        connection.execute("FLUSH")
    assert connection.execute("SELECT count FROM indexed WHERE url = 'a'").fetchall() == [(10,)]
