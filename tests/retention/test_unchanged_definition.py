"""CREATE OR REPLACE MATERIALIZED VIEW with an unchanged query keeps the view."""

import psycopg
import pytest

from backup.freight import wait_for_removal

QUERY = "SELECT truck, sum(meters) AS meters FROM pings GROUP BY truck"
DEPLOYMENT = [
    f"CREATE OR REPLACE MATERIALIZED VIEW odometer AS {QUERY}",
    "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(meters) FROM odometer",
]


@pytest.fixture
def deployed(connection):
    connection.execute("CREATE TABLE pings (step int, truck int, meters int) WITH (retention = '1 millisecond')")
    for statement in DEPLOYMENT:
        connection.execute(statement)
    connection.execute("INSERT INTO pings VALUES (1, 1, 100)")
    wait_for_removal(connection, 1)
    connection.execute("FLUSH")
    return connection


@pytest.mark.parametrize("template", ["{}", "BEGIN; {}; COMMIT"], ids=["statement", "block"])
def test_state_and_subscription_continue(cluster, deployed, template):
    statements = [
        *DEPLOYMENT,
        "; ".join(DEPLOYMENT),
        "create or replace materialized view odometer as "
        "select p.truck, SUM(p.meters) meters /* m */ from pings p group by 1",
        f"CREATE OR REPLACE MATERIALIZED VIEW odometer WITH (allow_removed_rows = true) AS {QUERY}",
        "ALTER TABLE pings ADD note text",
        "ALTER TABLE pings RENAME step TO number",
        *DEPLOYMENT,
    ]
    subscriber = cluster.connect()
    assert subscriber.pgconn.exec_(b"COPY (SUBSCRIBE total) TO STDOUT").status == psycopg.pq.ExecStatus.COPY_OUT
    for statement in statements:
        deployed.execute(template.format(statement))
    deployed.execute("INSERT INTO pings VALUES (2, 1, 5)")
    while not (line := bytes(subscriber.pgconn.get_copy_data(0)[1])).endswith(b"\t1\t105\n"):
        assert line, "the subscription has ended"
    subscriber.close()


@pytest.mark.parametrize("template", ["{}", "BEGIN; {}; COMMIT"], ids=["statement", "block"])
def test_options_apply(deployed, template):
    options = "freshness = '3 s', parallelism = 1, on_error = 'skip', state_limit = '1 GB', retain_changes = '1 hour'"
    deployed.execute(template.format(f"CREATE OR REPLACE MATERIALIZED VIEW odometer WITH ({options}) AS {QUERY}"))
    deployed.execute("FLUSH")
    status = """SELECT freshness_ms, (SELECT count(*) FROM termflow.tasks WHERE view_name = 'odometer'), sum
                FROM termflow.views, total WHERE view_name = 'odometer'"""
    assert deployed.execute(status).fetchall() == [(3000, 1, 100)]


def test_any_other_meaning_is_a_replacement(deployed):
    for statement in (
        f"VIEW odometer WITH (rebuild = true) AS {QUERY}",
        f"VIEW odometer (vehicle, meters) AS {QUERY}",
        f"VIEW odometer AS {QUERY.replace('sum', 'max')}",
        f"VIEW odometer AS {QUERY} HAVING truck > 0",
    ):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="retention has removed rows"):
            deployed.execute(f"CREATE OR REPLACE MATERIALIZED {statement}")

    deployed.execute("ALTER TABLE pings RENAME TO old_pings; CREATE TABLE pings (step int, truck int, meters int)")
    deployed.execute("INSERT INTO pings VALUES (1, 1, 7)")
    deployed.execute(DEPLOYMENT[0])
    assert deployed.execute("TABLE total").fetchall() == [(7,)]


def test_star_gains_an_added_column(connection):
    statement = "CREATE OR REPLACE MATERIALIZED VIEW copies AS SELECT * FROM t"
    connection.execute("CREATE TABLE t (a int); INSERT INTO t VALUES (1)")
    connection.execute(statement)
    connection.execute("ALTER TABLE t ADD b int DEFAULT 2")
    connection.execute(statement)
    assert connection.execute("TABLE copies").fetchall() == [(1, 2)]
