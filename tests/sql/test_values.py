"""Rare values and invalid input, compared with PostgreSQL."""

import math
import random
import re
from decimal import Decimal, localcontext

import pytest

from sql.comparison import fetch_outcome

# Each expression of a text column x, and its inputs.
CONVERSIONS = {
    "to_date(x, 'YYYYMMDD')": ["20243", "2024031", "2024 3 1", "2024 03 01", "24"],
    "to_date(x, 'DDMonYYYY')": ["1Mar2024"],
    "to_date(x, 'YYYY-MM-DD HH24:MI')": ["2024-03-01 25:00", "2024-03-01 1:61", "2024-03-01 1:2"],
    "to_timestamp(x, 'HH24MISSTZHTZM')": ["123", "123000+2", "123000-0230"],
    "decode(x, 'hex')": ["4 1", " 41 42 ", "414 2"],
    "x::interval": ["2.5 seconds 7 ms", "7 us 2.5", "2.0 seconds 7 ms", "2.9999999999999999999 days", "1.5 days 1:00"],
    "ARRAY[x]::text[]::interval[]": ["-2.9999999999999999999 days"],
    "make_timestamptz(2024, 1, 1, 12, 0, 0, x)": ["3", "+17", "+0530", "+130", "-15", "+5:61", "-5:30:10", "UTC+3"],
    "timestamp '2024-01-01' AT TIME ZONE x": ["+5:61", "utc+5:1:61", "+5:59"],
    "regexp_like('box', 'o', x)": ["g", "ig", "i"],
    "x::json::text": ['"\\u004\u0661"', '{"\\u\u0661041": 1}', '"\\\\u004\u0661"', '"\\u0041\u0661"'],
    "x::jsonb": ['"\\u004\u0661"'],
    "string_to_array(x, ',')::jsonb[]": ['1,"\\u004\u0661"'],
    "x::oid::text": ["-1", "4294967295", "4294967296"],
    "x::int::oid::int": ["-1"],
    "x::int::oid = x::int": ["-1"],
    "x::bigint::oid": ["-1", "4294967295"],
    "4294967295::oid IN (x::int, 5)": ["-1"],
    "jsonb_build_array(x::oid, ARRAY[x]::oid[])": ["12"],
    'x::int::"char"::text': ["65", "-61", "300"],
    'x::"char"::int': ["4", "\u00e9", ""],
    "x::\"char\" = 'abc'": ["axy"],
    '(string_to_array(x, \',\')::"char"[])[1]::text': ["abc"],
    "ARRAY[x]::name[]::text": ["a" * 70],
    "x::time IN (interval '1 hour', interval '2 hours')": ["01:00", "03:00"],
    "x::interval IN (time '01:00', time '02:00')": ["1 hour"],
    "format_type(x::int, 4)": ["16", "23", "25", "700", "1007", "1043", "1114"],
    "format_type(x::int, -1)": ["0", "18", "19", "26", "1014", "1042"],
}
STATEMENTS = [
    "SELECT rank() OVER (ROWS -2 PRECEDING)",
    "SELECT lag(1) OVER (ROWS NULL PRECEDING)",
    "SELECT * FROM (SELECT row_number() OVER (ORDER BY 1 GROUPS -1 PRECEDING) AS n) s WHERE n = 1",
    """SELECT s.jsonb, s.int4 FROM (SELECT ('{"k": 5}'::jsonb)['k'], ('{1}'::int[])[1]) s""",
    "SELECT jsonb_agg(n::oid) FROM generate_series(1, 1) n",
    "SELECT 1.5::oid",
    """SELECT x::int FROM (SELECT '4'::"char" AS x) s""",
    "SELECT to_jsonb(x) FROM (SELECT 12::oid AS x) s",
    "SELECT x = -1 FROM (SELECT (-1)::oid AS x) s",
]
# No column has a catalog type, and PostgreSQL drops the fraction of the interval.
REFUSED_STATEMENTS = {
    "CREATE TABLE t (x name)": "0A000",
    'CREATE TABLE t (x "char"[])': "0A000",
    "CREATE TABLE t (x oid)": "0A000",
    """SELECT '\u00e9'::"char" > 'z'::"char" """: "0A000",
    "SELECT interval '01:00 1.5 days'": "22007",
}
REFERENCES = {
    "cbrt": lambda x: (abs(x).ln() / 3).exp().copy_sign(x),
    "sinh": lambda x: (x.exp() - (-x).exp()) / 2,
    "cosh": lambda x: (x.exp() + (-x).exp()) / 2,
    "tanh": lambda x: 1 - 2 / ((2 * x).exp() + 1),
    "asinh": lambda x: (abs(x) + (x * x + 1).sqrt()).ln().copy_sign(x),
    "acosh": lambda x: (x + (x * x - 1).sqrt()).ln(),
    "atanh": lambda x: ((1 + x) / (1 - x)).ln() / 2,
    "exp": Decimal.exp,
    "ln": Decimal.ln,
}


@pytest.mark.parametrize("expression", CONVERSIONS)
def test_conversion_of_a_constant_and_of_a_column(connection, postgres, expression):
    for server in (connection, postgres):
        server.execute("CREATE TABLE inputs (id int, x text)")
    for index, text in enumerate(CONVERSIONS[expression]):
        for server in (connection, postgres):
            server.execute("INSERT INTO inputs VALUES (%s, %s)", (index, text))
        constant = f"'{text}'".join(re.split(r"\bx\b", expression))
        for query in (f"SELECT {expression} FROM inputs WHERE id = {index}", f"SELECT {constant}"):
            assert fetch_outcome(connection, query) == fetch_outcome(postgres, query), (query, text)


@pytest.mark.parametrize("statement", STATEMENTS)
def test_statement(connection, postgres, statement):
    assert fetch_outcome(connection, statement) == fetch_outcome(postgres, statement)


@pytest.mark.parametrize("statement", REFUSED_STATEMENTS)
def test_inexact_statement_is_refused(connection, statement):
    assert fetch_outcome(connection, statement) == REFUSED_STATEMENTS[statement]


def test_read_only_default_applies_from_the_next_transaction(connection, postgres):
    for server in (connection, postgres):
        server.execute("CREATE TABLE items (n int)")
        server.execute("SET default_transaction_read_only = on; INSERT INTO items VALUES (1)")
        assert fetch_outcome(server, "INSERT INTO items VALUES (2)") == "25006"
        assert fetch_outcome(server, "SET default_transaction_read_only = off; INSERT INTO items VALUES (3)") == "25006"
        server.execute("SET default_transaction_read_only = off")


def test_range_frame_of_days_equals_its_subquery(connection, postgres):
    """PostgreSQL's own frame differs from this subquery where the offset of the zone changes."""
    series = "generate_series(timestamptz '2024-11-02 00:00', '2024-11-03 04:00', interval '15 minutes')"
    for server in (connection, postgres):
        server.execute("SET TIME ZONE 'America/New_York'")
    frame = f"SELECT t, count(*) OVER (ORDER BY t RANGE interval '1 day' PRECEDING) FROM {series} t"
    subquery = f"SELECT t, (SELECT count(*) FROM {series} u WHERE u BETWEEN t - interval '1 day' AND t) FROM {series} t"
    assert fetch_outcome(connection, frame) == fetch_outcome(postgres, subquery) != fetch_outcome(postgres, frame)


def generate_argument(name, generator):
    max_exponent = {"sinh": 9.4, "cosh": 9.4, "exp": 9.4, "tanh": 6, "atanh": -0.001}.get(name, 1000)
    magnitude = 2 ** generator.uniform(-40, generator.choice([min(3, max_exponent), max_exponent]))
    if name in ("acosh", "ln"):
        return magnitude + (name == "acosh")
    return generator.choice([-1, 1]) * (generator.choice([magnitude, 1 - magnitude]) if name == "atanh" else magnitude)


@pytest.mark.parametrize("name", REFERENCES)
def test_function_of_doubles_is_correctly_rounded(connection, postgres, name):
    generator = random.Random(name)
    arguments = [generate_argument(name, generator) for _ in range(3000)]
    rows = connection.execute(f"SELECT x, {name}(x) FROM unnest(%s::float8[]) x", (arguments,)).fetchall()
    with localcontext(prec=80):
        assert [(x, y) for x, y in rows if y != float(REFERENCES[name](Decimal(x)))] == []
    assert len(rows) == len(arguments)
    for special in (0.0, -0.0, 5e-324, 1e300, math.inf, -math.inf, math.nan, -1.0):
        query = f"SELECT {name}('{special}'::float8)::varchar(12)"
        assert fetch_outcome(connection, query) == fetch_outcome(postgres, query), query
