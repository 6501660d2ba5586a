"""Checks that the values which operators create do not end a small worker."""


def test_views_that_split_large_text_keep_worker_alive(start_cluster):
    cluster = start_cluster(workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"])
    cluster.run_sql("CREATE TABLE reports (body text) WITH (partitions = 1)")
    for index in range(36):
        cluster.run_sql(
            f"CREATE MATERIALIZED VIEW words_{index} AS "
            f"SELECT count(*) FROM reports, string_to_table(body, ' ') word WHERE word <> '{index}'"
        )
    cluster.run_sql("INSERT INTO reports VALUES (repeat('pallet ok1', 300000))")
    flush_result = cluster.try_sql("FLUSH", 120)
    assert cluster.list_exited_nodes() == []
    assert flush_result == "FLUSH"
    assert [cluster.run_sql(f"TABLE words_{index}") for index in range(36)] == [[(300_001,)]] * 36
    assert cluster.run_sql("SELECT max(term) FROM termflow.views") == [(1,)]
