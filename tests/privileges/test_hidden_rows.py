"""No error reveals a row that a view hides from a role."""

import psycopg
import pytest

from harness import wait_until

SECRET = "rival-secret"
OWN_ROWS = [
    "SELECT s.* FROM shipments s JOIN carriers USING (carrier_id) WHERE name = 'acme'",
    "SELECT * FROM shipments WHERE carrier_id IN (SELECT carrier_id FROM carriers WHERE name = 'acme')",
    "SELECT * FROM shipments WHERE due_at < now() + INTERVAL '1 day'",
]


@pytest.fixture
def acme(connection, connect_as):
    connection.execute(f"""
        CREATE USER acme; CREATE SCHEMA AUTHORIZATION acme;
        CREATE TABLE carriers (carrier_id int PRIMARY KEY, name text);
        CREATE TABLE shipments (
            id int PRIMARY KEY, carrier_id int, unit text, weight text, price int, due_at timestamptz);
        INSERT INTO carriers VALUES (1, 'acme'), (2, 'rival');
        INSERT INTO shipments VALUES
            (1, 1, 'day', '20', 1, now()), (2, 2, '{SECRET}', '{SECRET}', 1000000, '9000-01-01')""")
    return connect_as("acme")


@pytest.mark.parametrize("definition", OWN_ROWS)
def test_predicate_on_now_sees_only_the_rows_of_the_view(connection, acme, definition):
    connection.execute(f"CREATE VIEW mine AS {definition}; GRANT SELECT ON mine TO acme")
    for index, query in enumerate(
        [
            "SELECT id FROM mine WHERE date_trunc(unit, due_at) > now() - INTERVAL '2 days'",
            "SELECT id FROM mine WHERE due_at + price * INTERVAL '1 year' > now()",
            "SELECT id FROM mine WHERE due_at + INTERVAL '2000 years' > now()",
            "SELECT id FROM mine WHERE due_at > now() - INTERVAL '700000 days'",
            "SELECT id FROM mine WHERE due_at < now() + INTERVAL '700000 days'",
            "WITH m AS (TABLE mine) SELECT a.id FROM m a, m b WHERE date_trunc(a.unit, a.due_at) < now() + '1 day'",
            "SELECT id FROM (VALUES (INTERVAL '1 day')) v (step), "
            "LATERAL (SELECT id FROM mine WHERE date_trunc(unit, due_at) < now() + step) m",
        ]
    ):
        acme.execute(f"CREATE MATERIALIZED VIEW probe_{index} AS {query}")
        assert acme.execute(f"TABLE probe_{index}").fetchall() == [(1,)]


def test_window_still_bounds_the_state_behind_a_barrier(connection, acme):
    connection.execute("""
        CREATE TABLE pings (carrier_id int, sent_at timestamptz);
        CREATE VIEW mine AS SELECT sent_at FROM pings JOIN carriers USING (carrier_id) WHERE name = 'acme';
        GRANT SELECT ON mine TO acme""")
    query = "SELECT count(*) FROM mine WHERE sent_at > now() - INTERVAL '5 minutes'"
    assert "Unbounded" not in str(acme.execute(f"EXPLAIN CREATE MATERIALIZED VIEW recent AS {query}").fetchall())


def test_error_of_the_views_own_expression_is_hidden(connection, acme):
    connection.execute(f"CREATE VIEW heavy AS {OWN_ROWS[0]} AND weight::int > 10; GRANT SELECT ON heavy TO acme")
    acme.execute("CREATE TABLE copies (id int); CREATE VIEW wrapper AS SELECT id FROM heavy")
    output = []
    for statement in (
        "SELECT id FROM heavy",
        "TABLE wrapper",
        "INSERT INTO copies SELECT id FROM heavy",
        "CREATE MATERIALIZED VIEW failing AS SELECT id FROM heavy",
        "CREATE MATERIALIZED VIEW failing AS SELECT id FROM heavy; TABLE failing",
    ):
        with pytest.raises(psycopg.errors.InvalidTextRepresentation) as failure:
            acme.execute(statement)
        output.append(failure.value)
    acme.execute("CREATE MATERIALIZED VIEW skipping WITH (on_error = 'skip') AS SELECT id FROM heavy")
    assert wait_until(lambda: SECRET in str(connection.execute("TABLE termflow.failed_rows").fetchall()), 60)
    output.append(acme.execute("TABLE termflow.failed_rows").fetchall())
    assert SECRET not in str(output)
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match=SECRET):
        connection.execute("SELECT id FROM heavy")


@pytest.mark.parametrize(
    ("item", "query"),
    [("weight::int", "TABLE weights"), ("weight", "SELECT id FROM copies WHERE weight::int > 0")],
)
def test_staged_dependent_quotes_no_row_of_its_other_input(connection, acme, item, query):
    acme.execute("CREATE TABLE ids (id int PRIMARY KEY); INSERT INTO ids VALUES (1), (2)")
    acme.execute("CREATE MATERIALIZED VIEW selected AS SELECT id FROM ids WHERE id = 1")
    join = "JOIN acme.selected USING (id)" + (
        " JOIN carriers USING (carrier_id) WHERE name = 'acme'" if item == "weight" else ""
    )
    connection.execute(f"CREATE MATERIALIZED VIEW weights AS SELECT id, {item} FROM shipments {join}")
    connection.execute("CREATE MATERIALIZED VIEW copies AS TABLE weights; GRANT SELECT ON weights, copies TO acme")
    try:
        acme.execute(f"CREATE OR REPLACE MATERIALIZED VIEW selected AS TABLE ids; {query}")
    except psycopg.errors.InvalidTextRepresentation as failure:
        message = str(failure)
    else:
        message = None
    assert (message is None) == (item == "weight")
    assert SECRET not in str(message)
