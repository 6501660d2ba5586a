"""A light view keeps committing while slow views hold input credit (P4, P7)."""

import time

import pytest

from harness import wait_until

SMALL_WORKERS = {"heap_options": {"WORKER": ""}, "arguments": ["--memory", "worker=256MB"]}
VIEW_COUNT = 36
SLOW_QUERIES = {
    "join": "SELECT count(*) FROM reports r JOIN numbers a ON a.n <> length(r.body) "
    "JOIN numbers b ON a.n + b.n <> {index}",
    "regex": "SELECT body ~ '(.{{1,200}}){{5}}damaged{index}' FROM reports",
}


@pytest.mark.parametrize(
    ("slow_kind", "light_query", "expected_value"),
    [
        pytest.param("join", "SELECT length(body) FROM notes", 3_000_000, id="join"),
        pytest.param("regex", "SELECT body ~ '^pallet' FROM notes", True, id="regex"),
        pytest.param(
            "regex",
            "SELECT body ~ '^pallet' FROM reports WHERE id = 2",
            True,
            id="regex-same-table",
        ),
    ],
)
def test_slow_views_do_not_block_large_row_of_light_view(start_cluster, slow_kind, light_query, expected_value):
    cluster = start_cluster(workers=1, **SMALL_WORKERS)
    cluster.run_sql("CREATE TABLE reports (id int, body text) WITH (partitions = 1)")
    cluster.run_sql("CREATE TABLE notes (body text) WITH (partitions = 1)")
    cluster.run_sql("CREATE TABLE numbers (n int) WITH (partitions = 1)")
    cluster.run_sql("INSERT INTO numbers SELECT generate_series(1, 20000)")
    for index in range(VIEW_COUNT):
        query = SLOW_QUERIES[slow_kind].format(index=index)
        cluster.run_sql(f"CREATE MATERIALIZED VIEW slow_{index} WITH (parallelism = 1) AS {query}")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW light AS {light_query}")
    cluster.run_sql("INSERT INTO reports VALUES (1, repeat('pallet ok1', 300000))")
    # The slow views must acquire their credit before the light view's row exists.
    time.sleep(4)
    cluster.run_sql("INSERT INTO notes VALUES (repeat('pallet ok2', 300000))")
    cluster.run_sql("INSERT INTO reports VALUES (2, repeat('pallet ok2', 300000))")
    rows = wait_until(lambda: isinstance(result := cluster.try_sql("TABLE light", 5), list) and result, 25)
    exited_node_ids = cluster.list_exited_nodes()
    cluster.kill_nodes(*cluster.list_nodes())
    assert exited_node_ids == []
    assert rows == [(expected_value,)]


@pytest.mark.parametrize(
    ("slow_relation", "slow_rows"),
    [
        pytest.param("reports", "VALUES (repeat('pallet ok1', 300000))", id="large_row"),
        pytest.param("copies", "SELECT repeat(md5(n::text), 30) FROM generate_series(1, 3500) n", id="small_rows"),
    ],
)
def test_slow_views_do_not_block_dependent_of_other_view(start_cluster, slow_relation, slow_rows):
    cluster = start_cluster(workers=1, **SMALL_WORKERS)
    cluster.run_sql("CREATE TABLE reports (body text) WITH (partitions = 1)")
    cluster.run_sql("CREATE TABLE notes (body text) WITH (partitions = 1)")
    cluster.run_sql("CREATE MATERIALIZED VIEW copies AS SELECT body FROM reports")
    cluster.run_sql("CREATE MATERIALIZED VIEW note_copies AS SELECT body FROM notes")
    for index in range(VIEW_COUNT):
        query = SLOW_QUERIES["regex"].format(index=index).replace("reports", slow_relation)
        cluster.run_sql(f"CREATE MATERIALIZED VIEW slow_{index} AS {query}")
    cluster.run_sql(
        "CREATE MATERIALIZED VIEW light AS SELECT count(*) FROM note_copies WHERE regexp_replace(body, '^p', '') <> ''"
    )
    cluster.run_sql(f"INSERT INTO reports {slow_rows}")
    # The slow views must acquire their credit before the light view's rows exist.
    time.sleep(4)
    cluster.run_sql("INSERT INTO notes SELECT repeat(md5(n::text), 3) FROM generate_series(1, 40000) n")
    is_current = wait_until(lambda: cluster.try_sql("TABLE light", 5) == [(40000,)], 25)
    cluster.kill_nodes(*cluster.list_nodes())
    assert is_current


@pytest.mark.open_bug("HANG-300")
@pytest.mark.on_request("the slow views must acquire their credit within a fixed time")
def test_slow_views_do_not_block_light_view_of_same_row(start_cluster):
    cluster = start_cluster(workers=1, **SMALL_WORKERS)
    cluster.run_sql("CREATE TABLE reports (body text) WITH (partitions = 1)")
    for index in range(VIEW_COUNT):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW slow_{index} AS {SLOW_QUERIES['regex'].format(index=index)}")
    cluster.run_sql("INSERT INTO reports VALUES (repeat('pallet ok1', 300000))")
    time.sleep(8)
    cluster.try_sql("CREATE MATERIALIZED VIEW light AS SELECT body ~ '^pallet' FROM reports", 20)
    rows = cluster.try_sql("TABLE light", 5)
    cluster.kill_nodes(*cluster.list_nodes())
    assert rows == [(True,)]
