"""The functions for documents and unchecked text have PostgreSQL's results, in queries and in views."""

import itertools

import pytest

from sql.comparison import fetch_outcome

DOCUMENTS = ['{"a": {"b": [1, null, {"c": null}]}, "b": null, "0": 1}', '["a", ["b", 2], {"a": 1}]', "{}", "[]", "5"]
PATHS = ["{}", "{a}", "{x}", "{0}", "{-1}", "{9}", "{-9}", "{a,b,1}", "{a,b,-4}", "{a,b,2,c}", "{x,y}", "{1,0}"]
PATHS += ["{a,NULL}", "{a,b,x}", "{2,a,z}", '{" 1"}', '{"1 "}', "{99999999999}", "{-2147483648}"]
CHANGES = [
    "{document} #- '{path}'",
    "{document} - '{path}'::text[]",
    "jsonb_set({document}, '{path}', '[null]')",
    "jsonb_set({document}, '{path}', '7', false)",
    "jsonb_insert({document}, '{path}', '7')",
    "jsonb_insert({document}, '{path}', '7', true)",
]
TIMESTAMPS = [
    "17/Feb/2024:06:15:42 +0100",
    "7/feb/2024:06:15:42",
    "31/Feb/2024:06:15:42 +0100",
    "Tue Mar 12 08:30:00 UTC 2024",
    "Tue Mar 12 08:30:00 -0530 2024",
    "Tue Mar  2 08:30:00 PM CET 2024",
    "Tue 12 Mar 08:30:00 +01 2024",
    "Mar 12 08:30:00.5 Europe/Rome 2024",
]
TEXTS = ["12", " 1.5 ", "99999999999", "2024-02-30", "2024-02-03 10:00", "t", "{1,2}", '{"a": 1}', "abcd", "", "1 day"]


def assert_equal_outcomes(connection, postgres, queries):
    outcomes = [(query, fetch_outcome(connection, query), fetch_outcome(postgres, query)) for query in queries]
    differences = [outcome for outcome in outcomes if outcome[1] != outcome[2]]
    assert not differences, "\n".join(map(str, differences))


def test_changes_of_documents(connection, postgres):
    documents = [f"'{document}'::jsonb" for document in DOCUMENTS]
    expressions = [
        change.format(document=document, path=path)
        for change, document, path in itertools.product(CHANGES, documents, PATHS)
    ]
    for document in documents:
        expressions += [f"{document} - {operand}" for operand in ("'a'", "0", "-1", "7", "-7", "NULL::text")]
        expressions.append(f"jsonb_strip_nulls({document})")
    assert_equal_outcomes(connection, postgres, [f"SELECT {expression}" for expression in expressions])


def test_document_cannot_exceed_the_nesting_limit(connection):
    document = "[" * 200 + "]" * 200
    assert fetch_outcome(connection, f"SELECT jsonb_set('[0]', '{{0}}', '{document}')") == "54000"


def test_regexp_matches(connection, postgres):
    texts = ["a1 b22 c", 'x"{, }\\ NULL', ""]
    patterns = [r"([a-z])(\d+)?", r"\S+", "", "q", r"(\s)|(NULL)"]
    queries = [
        query.format(f"regexp_matches('{text}', '{pattern}'{flags})")
        for text, pattern, flags in itertools.product(texts, patterns, ["", ", 'g'", ", 'gi'", ", NULL"])
        for query in ("SELECT {}", "SELECT m[1], n FROM {} WITH ORDINALITY AS r (m, n)")
    ]
    assert_equal_outcomes(connection, postgres, [*queries, "SELECT regexp_matches(1, 'a')"])


def test_timestamp_spellings(connection, postgres):
    for server in (connection, postgres):
        server.execute("SET TIME ZONE 'UTC'")
    queries = [f"SELECT '{text}'::{name}" for text in TIMESTAMPS for name in ("timestamptz", "timestamp", "date")]
    assert_equal_outcomes(connection, postgres, queries)


@pytest.mark.parametrize(
    "name", ["int", "numeric(3, 1)", "double precision", "date", "timestamptz", "boolean", "int[]", "jsonb", "interval"]
)
def test_validity_is_the_success_of_a_cast(connection, postgres, name):
    connection.execute("CREATE TABLE t (s text)")
    connection.execute(
        f"CREATE MATERIALIZED VIEW v AS SELECT s, pg_input_is_valid(s, '{name}') AS is_valid, "
        f"CASE WHEN pg_input_is_valid(s, '{name}') THEN s::{name} END IS NOT NULL AS has_value FROM t"
    )
    connection.cursor().executemany("INSERT INTO t VALUES (%s)", [(text,) for text in [*TEXTS, None]])
    connection.execute("FLUSH")
    validities = {text: not isinstance(fetch_outcome(postgres, f"SELECT '{text}'::{name}"), str) for text in TEXTS}
    expected = {(text, is_valid, is_valid) for text, is_valid in validities.items()} | {(None, None, False)}
    assert set(connection.execute("TABLE v").fetchall()) == expected


@pytest.mark.parametrize(
    ("name", "expected"),
    [("'varchar(3)'", False), ("'text'", True), ("'missing'", "42704"), ("'int), (1'", "42601"), ("s", "0A000")],
)
def test_type_argument(connection, name, expected):
    query = f"SELECT pg_input_is_valid(s, {name}) FROM (VALUES ('abcd')) t (s)"
    if isinstance(expected, str):
        assert fetch_outcome(connection, query) == expected
    else:
        assert connection.execute(query).fetchall() == [(expected,)]
