"""A new view needs at most three times the state that the same view needs in 9ed61b1f."""

import pytest

from harness import wait_until

QUERIES = {
    "range_join": "SELECT ip, label FROM hits JOIN ranges ON ip BETWEEN id AND id + 1",
    "grouping_sets": "SELECT a, b, c, count(*), sum(id) FROM ranges GROUP BY GROUPING SETS ((a), (b), (c))",
    "control": "SELECT ip, label FROM hits JOIN ranges ON ip = id",
}


def measure_state_bytes(cluster, query):
    cluster.run_sql("""
        CREATE TABLE ranges (id int PRIMARY KEY, a int, b int, c int, label text); CREATE TABLE hits (ip int);
        INSERT INTO hits SELECT i * 1000 FROM generate_series(1, 20) i;
        INSERT INTO ranges SELECT i, i % 97, i % 101, i % 211, md5(i::text) FROM generate_series(1, 200000) i""", 120)
    cluster.run_sql(f"CREATE MATERIALIZED VIEW v WITH (parallelism = 1) AS {query}", 120)
    cluster.run_sql("FLUSH")
    assert wait_until(lambda: cluster.run_sql("SELECT state_bytes FROM termflow.views")[0][0], 20)
    return cluster.run_sql("SELECT state_bytes FROM termflow.views")[0][0]


@pytest.mark.parametrize("name", QUERIES)
def test_state_does_not_multiply(start_cluster, third_release, name):
    old_bytes = measure_state_bytes(start_cluster(release=third_release), QUERIES[name])
    new_bytes = measure_state_bytes(start_cluster(), QUERIES[name])
    assert new_bytes <= 3 * old_bytes
