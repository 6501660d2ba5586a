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


@pytest.mark.parametrize(
    ("old_item", "new_item"),
    [
        ("kg / 2", "kg::numeric / 2"),
        ("kg / 2", "kg / 2::numeric"),
        ("kg / '2'", "kg / numeric '2'"),
        ("kg::numeric / 2 - kg / 2 * 0", "kg / 2 - kg::numeric / 2 * 0"),
    ],
)
def test_syntax_without_effect_survives_a_change_of_type(connection, old_item, new_item):
    connection.execute("CREATE TABLE shipments (kg int); INSERT INTO shipments VALUES (5)")
    connection.execute("CREATE MATERIALIZED VIEW loads AS SELECT kg::numeric FROM shipments")
    for item in (old_item, new_item):
        connection.execute(f"CREATE OR REPLACE MATERIALIZED VIEW halves AS SELECT {item} AS half FROM loads")
    connection.execute("CREATE OR REPLACE MATERIALIZED VIEW loads AS SELECT kg FROM shipments")
    assert (
        connection.execute("TABLE halves").fetchall() == connection.execute(f"SELECT {new_item} FROM loads").fetchall()
    )


@pytest.mark.parametrize(
    ("old_query", "new_query", "drop"),
    [
        ("TABLE old_view", "TABLE new_view", "DROP VIEW old_view"),
        ("SELECT a FROM old_view", "SELECT a FROM (SELECT a FROM t) s", "DROP VIEW old_view"),
        (
            "WITH u AS (SELECT b FROM t) SELECT a FROM t",
            "WITH u AS (SELECT c FROM t) SELECT a FROM t",
            "ALTER TABLE t DROP b",
        ),
    ],
)
def test_replacement_releases_its_former_input(connection, old_query, new_query, drop):
    connection.execute("CREATE TABLE t (a int, b int, c int); INSERT INTO t VALUES (1, 2, 3)")
    connection.execute("CREATE VIEW old_view AS SELECT a FROM t; CREATE VIEW new_view AS SELECT a FROM t")
    for query in (old_query, new_query):
        connection.execute(f"CREATE OR REPLACE MATERIALIZED VIEW v AS {query}")
    connection.execute(f"{drop} CASCADE")
    assert connection.execute("TABLE v").fetchall() == [(1,)]


def test_other_names_for_the_same_columns_keep_the_state(deployed):
    deployed.execute("ALTER TABLE pings RENAME meters TO distance; ALTER TABLE pings RENAME TO positions")
    deployed.execute("""CREATE OR REPLACE MATERIALIZED VIEW odometer AS
                        SELECT positions.truck, (sum(distance)) AS meters FROM public.positions GROUP BY 1""")
    deployed.execute("CREATE MATERIALIZED VIEW copies AS SELECT * FROM odometer")
    notices = []
    deployed.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    deployed.execute("CREATE OR REPLACE MATERIALIZED VIEW copies AS SELECT truck, meters FROM odometer")
    assert notices == ['materialized view "copies" is unchanged, and keeps its state']
    assert deployed.execute("TABLE total").fetchall() == [(100,)]
