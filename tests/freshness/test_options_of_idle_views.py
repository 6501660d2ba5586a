"""Options that take effect with a view's next epoch, on a view that is idle."""

import time

from harness import wait_until

# A view becomes idle after about 6 s without input.
PAUSE_SECONDS = 8


def get_state(connection):
    return connection.execute("SELECT state FROM termflow.views WHERE view_name = 'v'").fetchone()[0]


def test_reset_of_on_error_suspends_the_view(connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, n int)")
    connection.execute("INSERT INTO t VALUES (1, 1), (2, 0)")
    connection.execute("CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS SELECT id, 10 / n AS ratio FROM t")
    time.sleep(PAUSE_SECONDS)
    connection.execute("ALTER MATERIALIZED VIEW v RESET (on_error)")
    assert wait_until(lambda: get_state(connection) == "SUSPENDED", 15), connection.execute(
        "SELECT state, last_error FROM termflow.views"
    ).fetchall()


def test_lower_state_limit_suspends_the_view(connection):
    connection.execute("CREATE TABLE t (id int)")
    connection.execute("INSERT INTO t SELECT generate_series(1, 300000)")
    connection.execute("CREATE MATERIALIZED VIEW v AS SELECT id, count(*) FROM t GROUP BY id")
    time.sleep(PAUSE_SECONDS)
    connection.execute("ALTER MATERIALIZED VIEW v SET (state_limit = '1MB')")
    assert wait_until(lambda: get_state(connection) == "SUSPENDED", 15)
