"""No error reveals a row that a view hides from a role."""

import pytest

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
