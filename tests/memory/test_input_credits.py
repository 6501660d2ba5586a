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


@pytest.mark.cpu_load(4)
@pytest.mark.disk_heavy(gigabytes=2)
def test_many_views_checkpoint_large_rows(start_cluster):
    view_count, row_count, digest_count = 50, 2, 125_000
    cluster = start_cluster(workers=1, **SMALL_WORKERS)
    cluster.run_sql("CREATE TABLE documents (id int, body text) WITH (partitions = 1)")
    cluster.run_sql("CREATE TABLE keys (id int) WITH (partitions = 1)")
    for index in range(view_count):
        cluster.run_sql(
            f"CREATE MATERIALIZED VIEW lengths_{index} WITH (parallelism = 1) AS "
            "SELECT id, length(body || keys.id) FROM documents JOIN keys USING (id)"
        )
    cluster.run_sql(f"INSERT INTO keys SELECT generate_series(1, {row_count})")
    cluster.run_sql(
        f"INSERT INTO documents SELECT id, string_agg(md5(n || '-' || id), '') "
        f"FROM generate_series(1, {row_count}) id, generate_series(1, {digest_count}) n GROUP BY id"
    )
    flush_result = cluster.try_sql("FLUSH", 90)

    assert cluster.list_exited_nodes() == []
    assert flush_result == "FLUSH"
    expected_rows = [(row_id, 32 * digest_count + 1) for row_id in range(1, row_count + 1)]
    for index in range(view_count):
        assert cluster.run_sql(f"SELECT * FROM lengths_{index} ORDER BY id") == expected_rows


@pytest.mark.cpu_load(4)
def test_dependents_are_exact_after_refused_pages(start_cluster):
    """Each row exceeds the credit of a first page, both in the changes and in the epochs around a rescale."""
    view_count, row_count, row_bytes = 6, 2, 8_000_000
    cluster = start_cluster(workers=2, **SMALL_WORKERS)
    cluster.run_sql("CREATE TABLE documents (id int, body text) WITH (partitions = 1)")
    cluster.run_sql("CREATE MATERIALIZED VIEW copies WITH (parallelism = 1) AS SELECT * FROM documents")
    for index in range(view_count):
        cluster.run_sql(
            f"CREATE MATERIALIZED VIEW totals_{index} WITH (parallelism = 1) AS "
            f"SELECT sum(octet_length(body) + {index}) FROM copies"
        )
    for row_id in range(1, row_count + 1):
        cluster.run_sql(f"INSERT INTO documents VALUES ({row_id}, repeat(md5('{row_id}'), {row_bytes // 32}))")
    cluster.run_sql("FLUSH", 90)
    cluster.run_sql("ALTER MATERIALIZED VIEW copies SET (parallelism = 2)")
    cluster.run_sql("INSERT INTO documents VALUES (3, 'x')")
    flush_result = cluster.try_sql("FLUSH", 90)

    assert cluster.list_exited_nodes() == []
    assert flush_result == "FLUSH"
    for index in range(view_count):
        assert cluster.run_sql(f"TABLE totals_{index}") == [(row_count * row_bytes + 1 + (row_count + 1) * index,)]
