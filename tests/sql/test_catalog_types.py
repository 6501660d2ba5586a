"""An operation on a value of type "char", name or oid has PostgreSQL's result."""

import itertools

import pytest

from sql.comparison import fetch_outcome

# A value of each type, and an operand that is outside its range.
VALUES = {
    "char": ('s::"char"', "'xyz'"),
    "name": ("repeat(s, 70)::name", "'" + "x" * 80 + "'"),
    "oid": ("n::oid", "-5"),
    "oid_text": ("n::oid", "'-5'"),
}
# Subqueries that pass the value on as the column c.
SOURCES = [
    "SELECT {value} AS c FROM t",
    "SELECT DISTINCT {value} AS c FROM t ORDER BY 1 LIMIT 5",
    "SELECT {value} AS c FROM t GROUP BY 1",
    "SELECT {value} AS c FROM t GROUP BY ROLLUP (1)",
    "WITH w AS (SELECT {value} AS c FROM t) SELECT a.c FROM w a FULL JOIN w b USING (c)",
    "SELECT {value} AS c FROM t UNION SELECT NULL",
    "SELECT (SELECT {value}) AS c FROM t",
    "SELECT c FROM t, LATERAL (VALUES ({value}), (NULL)) v (c)",
    "SELECT nullif({value}, NULL) AS c FROM t",
    "SELECT CASE WHEN n <> 0 THEN {value} END AS c FROM t",
    "SELECT max({value}) AS c FROM t",
    "SELECT mode() WITHIN GROUP (ORDER BY {value}) AS c FROM t",
    "SELECT first_value({value}) OVER (ORDER BY n) AS c FROM t",
    "SELECT (ARRAY[{value}])[1] AS c FROM t",
    "SELECT unnest(array_agg({value})) AS c FROM t",
    "SELECT c FROM unnest(ARRAY(SELECT {value} FROM t)) c",
    "SELECT c FROM t, unnest(ARRAY[{value}], ARRAY[1, 2]) u (c, d)",
]
USES = [
    "SELECT c = {other}, c IN ({other}, {other}), c BETWEEN {other} AND {other} FROM {source}",
    "SELECT coalesce(c, {other}), greatest(c, {other}), least({other}, c) FROM {source}",
    "SELECT CASE WHEN c IS NULL THEN {other} ELSE c END FROM {source}",
    "SELECT c FROM {source} UNION SELECT {other}",
    "SELECT {other} EXCEPT SELECT c FROM {source}",
    "SELECT {other} IN (SELECT c FROM {source})",
    "SELECT v.* FROM {source}, LATERAL (VALUES (c), ({other})) v",
    "SELECT ARRAY[c, {other}], array_append(ARRAY[c], {other}), array_position(ARRAY[c], {other}) FROM {source}",
    "SELECT {other} = ANY (ARRAY[c]), c = ANY ('{{{text}}}'), ARRAY[c] @> '{{{text}}}' FROM {source}",
    "SELECT lag(c, 1, {other}) OVER (ORDER BY c) FROM {source}",
]


@pytest.mark.parametrize("type_name", VALUES)
def test_other_operand_takes_the_catalog_type(type_name, connection, postgres):
    for server in (connection, postgres):
        server.execute("CREATE TABLE t (n int, s text)")
        server.execute("INSERT INTO t VALUES (1, 'x'), (-5, 'y'), (NULL, NULL)")
    value, other = VALUES[type_name]
    differences = []
    for source, use in itertools.product(SOURCES, USES):
        query = use.format(source=f"({source.format(value=value)}) q", other=other, text=other.strip("'"))
        actual, expected = fetch_outcome(connection, query), fetch_outcome(postgres, query)
        if actual != expected:
            differences.append((query, actual, expected))
    assert not differences, "\n".join(map(str, differences))


def test_earlier_of_name_and_text_prevails(connection, postgres):
    query = "SELECT coalesce(NULL::name, repeat('x', 70)), coalesce(repeat('x', 70), NULL::name)"
    assert fetch_outcome(connection, query) == fetch_outcome(postgres, query)
