"""Checks that the values which operators create do not end a small worker."""

import pytest

from harness import wait_until


@pytest.mark.open_bug("CRASH-50", is_intermittent=True)
def test_views_that_split_large_text_keep_worker_alive(start_cluster):
    cluster = start_cluster(workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"])
    cluster.run_sql("CREATE TABLE reports (body text) WITH (partitions = 1)")
    for index in range(36):
        cluster.run_sql(
            f"CREATE MATERIALIZED VIEW words_{index} AS "
            f"SELECT count(*) FROM reports, string_to_table(body, ' ') word WHERE word <> '{index}'"
        )
    cluster.run_sql("INSERT INTO reports VALUES (repeat('pallet ok1', 300000))")
    wait_until(cluster.list_exited_nodes, 15)
    assert cluster.list_exited_nodes() == []
