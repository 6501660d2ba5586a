"""Workers of 256 MB stay within their memory while many views receive large input."""

import hashlib

import pytest

SMALL_WORKERS = {"heap_options": {"WORKER": ""}, "arguments": ["--memory", "worker=256MB"]}


@pytest.mark.cpu_load(4)
def test_large_rows_cross_exchanges_in_both_directions(start_cluster):
    view_count, row_count, repeat_count = 24, 6, 100_000
    cluster = start_cluster(workers=2, **SMALL_WORKERS)
    cluster.run_sql("CREATE TABLE documents (id int, body text) WITH (partitions = 2)")
    cluster.run_sql("CREATE TABLE keys (id int)")
    cluster.run_sql(f"INSERT INTO keys SELECT generate_series(1, {row_count})")
    for index in range(view_count):
        cluster.run_sql(
            f"CREATE MATERIALIZED VIEW digests_{index} WITH (parallelism = 2) AS "
            "SELECT id, md5(body || keys.id) AS digest FROM documents JOIN keys USING (id)"
        )
    expected_rows = []
    for row_id in range(1, row_count + 1):
        text = f"{row_id:032}"
        cluster.run_sql(f"INSERT INTO documents VALUES ({row_id}, repeat('{text}', {repeat_count}))")
        expected_rows.append((row_id, hashlib.md5(f"{text * repeat_count}{row_id}".encode()).hexdigest()))
    cluster.run_sql("FLUSH", 180)

    assert [node_id for node_id in cluster.list_nodes() if not cluster.find_pid(node_id)] == []
    for index in range(view_count):
        assert cluster.run_sql(f"SELECT * FROM digests_{index} ORDER BY id") == expected_rows
