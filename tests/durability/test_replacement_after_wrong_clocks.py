"""Replacements of views without now(), which retention keeps at the time of clocks that were a day ahead."""

import time
from pathlib import Path

import pytest

from harness import wait_until
from recovery_support import SteppedClock

TOTALS_QUERY = "SELECT sum(meters) AS meters FROM trips"


@pytest.fixture
def corrected_cluster(start_cluster):
    clock = SteppedClock("replacement_after_wrong_clocks")
    clock.set_offset(86400)
    cluster = start_cluster(workers=1, environment=clock.environment)
    cluster.run_sql(f"""
        CREATE TABLE trips (meters int) WITH (retention = '1 second');
        CREATE TABLE trucks (id int PRIMARY KEY);
        CREATE MATERIALIZED VIEW totals AS {TOTALS_QUERY};
        CREATE MATERIALIZED VIEW fleet AS SELECT count(*) AS truck_count FROM trucks;
        CREATE MATERIALIZED VIEW board AS SELECT meters, truck_count FROM totals, fleet""")
    cluster.run_sql("INSERT INTO trips VALUES (1)")
    assert wait_until(lambda: cluster.run_sql("SELECT count(*) FROM trips") == [(0,)], 90)
    cluster.run_command("stop")
    clock.set_offset(0)
    cluster.restart()
    log_path = Path(cluster.directory, "logs/frontend-0.log")
    assert wait_until(lambda: "could not replace" in log_path.read_text(), 90)
    return cluster


def test_input_with_retained_rows_can_be_replaced(corrected_cluster):
    statement = "CREATE OR REPLACE MATERIALIZED VIEW fleet AS SELECT count(*) AS truck_count, max(id) FROM trucks"
    assert corrected_cluster.try_sql(statement) == "CREATE MATERIALIZED VIEW"
    assert corrected_cluster.run_sql("TABLE board") == [(1, 0)]


def test_advised_replacement_corrects_the_time(corrected_cluster):
    corrected_cluster.run_sql("DROP MATERIALIZED VIEW board")
    corrected_cluster.run_sql("DROP MATERIALIZED VIEW fleet")
    options = "rebuild = true, allow_removed_rows = true"
    corrected_cluster.run_sql(f"CREATE OR REPLACE MATERIALIZED VIEW totals WITH ({options}) AS {TOTALS_QUERY}")
    ((epoch_time,),) = corrected_cluster.run_sql("SELECT max(epoch_time) FROM termflow.get_epoch('totals')")
    assert epoch_time.timestamp() < time.time() + 60
