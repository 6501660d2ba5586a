"""Conversions between rows and jsonb, in queries and views, against PostgreSQL."""

import pytest

from sql.comparison import fetch_outcome

SETUP = """
    CREATE TABLE loads (id int PRIMARY KEY, lane int, price numeric(6, 2), tags text[], due date, lines jsonb);
    CREATE TABLE lanes (lane int PRIMARY KEY, "Name" varchar(5));
    INSERT INTO lanes VALUES (1, 'north'), (2, NULL);
    INSERT INTO loads VALUES
      (1, 1, 2.5, '{a,"b c"}', '2026-01-02', '[{"sku": "a", "n": 2, "kg": 1.26, "more": {"x": 1}}, {"n": "3"}]'),
      (2, 1, NULL, NULL, NULL, '[{"sku": null, "more": null, "due": "2026-03-04"}, {"sku": 1.0, "more": "t"}]'),
      (3, 9, 0, '{}', NULL, '[]'), (4, NULL, NULL, NULL, NULL, NULL)"""
QUERIES = [
    "SELECT to_jsonb(loads) FROM loads",
    "SELECT to_jsonb(l.*) - 'lines' FROM loads l (number)",
    "SELECT to_jsonb(x) FROM (SELECT id, lane AS id, 'a' AS text, NULL AS nothing FROM loads) x",
    "SELECT to_jsonb(x) FROM (SELECT FROM loads) x",
    "SELECT jsonb_build_array(x, n.*) FROM (TABLE lanes) x (number), generate_series(1, 2) n",
    "SELECT to_jsonb(lane) FROM loads lane",
    "SELECT jsonb_build_array(ROW(id, 'a', NULL, (lane, n), n.*), ROW()) FROM loads JOIN lanes n USING (lane)",
    "SELECT jsonb_build_object('id', id, 'lane', n) FROM loads l LEFT JOIN lanes n ON n.lane = l.lane",
    "SELECT jsonb_build_array(l, n) FROM loads l FULL JOIN lanes n USING (lane)",
    "SELECT jsonb_build_array(lane, jsonb_agg(l ORDER BY id), jsonb_object_agg(id, l)) FROM loads l GROUP BY lane",
    "SELECT (SELECT jsonb_agg(jsonb_build_array(l, n) ORDER BY id) FROM loads l WHERE l.lane = n.lane) FROM lanes n",
    f"SELECT to_jsonb(x) FROM (SELECT {', '.join(f'id + {n} AS c{n}' for n in range(120))} FROM loads) x",
    "SELECT id, r.* FROM loads, jsonb_to_recordset(lines) r (sku text, n int, kg numeric(3, 1), more jsonb, due date)",
    "SELECT id, sum(n) FROM loads LEFT JOIN jsonb_to_recordset(lines) AS (n bigint) ON true GROUP BY id",
    "SELECT id, sku, more::text, to_jsonb(r) FROM loads, jsonb_to_record(lines -> 0) AS r (sku char(2), more json)",
    "SELECT to_jsonb(r) FROM loads, jsonb_to_recordset(lines) r (n int)",
]
ERRORS = [
    "SELECT to_jsonb(l) FROM loads l GROUP BY lane",
    "SELECT to_jsonb(missing) FROM loads",
    "SELECT * FROM jsonb_to_recordset('[]')",
    "SELECT * FROM jsonb_to_recordset('[]') r (a)",
    "SELECT * FROM jsonb_to_recordset('[]') r (a int, a int)",
    "SELECT * FROM jsonb_to_recordset('[]') WITH ORDINALITY r (a int)",
    "SELECT * FROM jsonb_to_recordset(1) r (a int)",
    "SELECT * FROM jsonb_to_recordset('{}') r (a int)",
    "SELECT count(*) FROM jsonb_to_recordset('[{}, null]') r (a int)",
    "SELECT * FROM jsonb_to_record('[]') r (a int)",
    "SELECT * FROM jsonb_to_record('null') r (a int)",
    """SELECT * FROM jsonb_to_record('{"a": 1.0}') r (a int)""",
    """SELECT * FROM jsonb_to_record('{"a": "long"}') r (a varchar(2))""",
]


@pytest.fixture
def servers(connection, postgres):
    for server in (connection, postgres):
        server.execute(SETUP)
    return connection, postgres


def test_queries_and_errors_match_postgres(servers):
    connection, postgres = servers
    differences = []
    for query in QUERIES + ERRORS:
        actual, expected = fetch_outcome(connection, query), fetch_outcome(postgres, query)
        assert isinstance(expected, str) == (query in ERRORS), query
        differences.extend([] if actual == expected else [f"{query}: {actual} != {expected}"])
    assert "\n".join(differences) == ""


def test_views_follow_their_input(servers):
    connection, postgres = servers
    connection.execute("; ".join(f"CREATE MATERIALIZED VIEW v{n} AS {query}" for n, query in enumerate(QUERIES)))
    for server in servers:
        server.execute("""UPDATE loads SET lane = 2, lines = '[{"n": 7}]' WHERE id > 2""")
        server.execute("DELETE FROM loads WHERE id = 1")
    connection.execute("FLUSH")
    for index, query in enumerate(QUERIES):
        assert fetch_outcome(connection, f"TABLE v{index}") == fetch_outcome(postgres, query), query


def test_view_keeps_the_members_that_it_was_created_with(connection):
    connection.execute("CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT to_jsonb(t) FROM t")
    connection.execute("ALTER TABLE t ADD added int; ALTER TABLE t RENAME n TO m")
    assert connection.execute("TABLE v").fetchall() == [({"n": 1},)]
    assert fetch_outcome(connection, "ALTER TABLE t DROP m") == "2BP01"
