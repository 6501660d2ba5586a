"""Views whose time has followed clocks that were a day ahead, after those clocks are corrected."""

import time

import psycopg
import pytest

from harness import wait_until
from recovery_support import SteppedClock

WINDOW = "happened_at > now() - INTERVAL '1 hour'"


def get_lead_seconds(cluster, view):
    return cluster.run_sql(f"SELECT epoch_time FROM termflow.get_epoch('{view}')")[0][0].timestamp() - time.time()


def run_ahead_and_correct(cluster, clock, view):
    clock.set_offset(86400)
    cluster.restart()
    assert wait_until(lambda: get_lead_seconds(cluster, view) > 80000, 90)
    cluster.run_sql("FLUSH")
    clock.set_offset(0)
    cluster.restart()


def read_or_refusal(cluster, query):
    """Returns None for 55000, the only error that a read may report."""
    try:
        return cluster.run_sql(query)
    except psycopg.errors.ObjectNotInPrerequisiteState:
        return None


def test_connected_views_are_refused_and_then_replaced(start_cluster):
    clock = SteppedClock("connected_views")
    cluster = start_cluster(workers=1, environment=clock.environment)
    cluster.run_sql("CREATE TABLE events (happened_at timestamptz)")
    cluster.run_sql("INSERT INTO events VALUES (now()), (now() - INTERVAL '2 hours')")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM events")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW recent AS SELECT count(*) AS n FROM events WHERE {WINDOW}")
    cluster.run_sql("CREATE MATERIALIZED VIEW older AS SELECT total.n - recent.n AS n FROM total, recent")
    run_ahead_and_correct(cluster, clock, "older")

    for view in ("older", "recent"):
        deadline = time.time() + 90
        while (rows := read_or_refusal(cluster, f"TABLE {view}")) is None:
            assert time.time() < deadline, f"{view} has not recovered"
            time.sleep(0.1)
        assert rows == [(1,)]
    cluster.run_sql("INSERT INTO events VALUES (now())")
    cluster.run_sql("FLUSH")
    assert cluster.run_sql("SELECT total.n, recent.n, older.n FROM total, recent, older") == [(3, 2, 1)]
    assert all(get_lead_seconds(cluster, view) < 60 for view in ("total", "recent", "older"))


def test_view_whose_input_is_removed_stays_refused_and_affects_no_other(start_cluster):
    clock = SteppedClock("removed_input")
    cluster = start_cluster(workers=1, environment=clock.environment)
    cluster.run_sql("CREATE TABLE events (happened_at timestamptz) WITH (retention = '1 second')")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
    query = f"SELECT count(*) FROM events WHERE {WINDOW}"
    cluster.run_sql(f"CREATE MATERIALIZED VIEW recent AS {query}")
    cluster.run_sql("INSERT INTO events VALUES (now())")
    assert wait_until(lambda: cluster.run_sql("SELECT count(*) FROM events") == [(0,)], 90)
    run_ahead_and_correct(cluster, clock, "recent")

    cluster.run_sql("CREATE MATERIALIZED VIEW later AS SELECT count(*) FROM events")
    later_epoch = cluster.run_sql("SELECT epoch FROM termflow.get_epoch('later')")[0][0]
    cluster.restart()
    cluster.run_sql("FLUSH")
    assert get_lead_seconds(cluster, "later") < 60
    assert cluster.run_sql("SELECT epoch FROM termflow.get_epoch('later')")[0][0] < later_epoch + 10**9

    assert cluster.run_sql("TABLE total") == [(1,)]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="ahead of the hosts' clocks"):
        cluster.run_sql("TABLE recent")
    assert cluster.try_sql("COPY (SUBSCRIBE recent) TO STDOUT", 5).startswith("ERROR 55000")
    assert "ahead" in cluster.run_sql("SELECT last_error FROM termflow.views WHERE view_name = 'recent'")[0][0]

    cluster.run_sql(f"CREATE OR REPLACE MATERIALIZED VIEW recent WITH (allow_removed_rows = true) AS {query}")
    assert cluster.run_sql("TABLE recent") == [(0,)]
    assert get_lead_seconds(cluster, "recent") < 60
