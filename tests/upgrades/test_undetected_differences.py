"""Views of 6d0b823e that differ from what their user expects, and that no later release can identify."""

import pytest

from backup.test_backup import run_command
from harness import wait_until


@pytest.mark.open_bug("LOSS-6")
def test_restore_keeps_the_column_of_a_view_that_was_created_during_a_swap(
    start_cluster, second_release, cluster, tmp_path
):
    source = start_cluster(workers=1, release=second_release)
    source.run_sql("CREATE TABLE prices (gross int, net int)")
    source.run_sql("INSERT INTO prices VALUES (120, 100)")
    with source.connect() as connection, connection.transaction():
        connection.execute("CREATE MATERIALIZED VIEW gross_prices AS SELECT gross FROM prices")
        source.run_sql("ALTER TABLE prices RENAME gross TO total")
        source.run_sql("ALTER TABLE prices RENAME net TO gross")
    run_command(source, "backup", tmp_path)
    run_command(cluster, "restore", tmp_path)
    assert cluster.try_sql("TABLE gross_prices") != [(100,)]


@pytest.mark.open_bug("WRONG-18")
def test_top_n_reports_a_failing_sort_key_of_an_excluded_group(start_cluster, second_release):
    cluster = start_cluster(workers=1, release=second_release)
    cluster.run_sql("CREATE TABLE trips (truck int, meters int)")
    cluster.run_sql("""CREATE MATERIALIZED VIEW busiest AS
                       SELECT truck FROM trips GROUP BY truck ORDER BY count(*) DESC, 100 / sum(meters) LIMIT 1""")
    cluster.run_sql("INSERT INTO trips VALUES (1, 5), (1, 5), (1, 5), (2, 5), (2, 5), (3, 0)")
    cluster.run_sql("FLUSH")
    cluster.restart()
    status = "SELECT last_error FROM termflow.views WHERE view_name = 'busiest'"
    assert wait_until(lambda: cluster.run_sql(status) != [(None,)], 10)
