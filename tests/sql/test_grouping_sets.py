"""Which expressions denote a key of grouping sets, compared with PostgreSQL."""

import random

import pytest

from sql.comparison import fetch_outcome

TABLE = "CREATE TABLE items (n int, s text); INSERT INTO items VALUES (1, 'a'), (1, 'b'), (2, 'b'), (NULL, 'c')"
DATE, TIMESTAMP, INSTANT = "date '2024-01-15'", "timestamp '2024-01-15 10:00'", "timestamptz '2024-01-15 10:00'"
INTERVAL, TIME = "interval '1 day'", "time '10:00'"
TYPED_VALUES = {
    "int": "1", "numeric": "1.5", "float8": "1.5::float8", "boolean": "true", "text": "'2024-01-15 10:00'::text",
    "date": DATE, "timestamp": TIMESTAMP, "timestamptz": INSTANT, "time": TIME, "interval": INTERVAL,
    "jsonb": "'[1]'::jsonb", "bytea": "'a'::bytea", "int[]": "ARRAY[1]", "date[]": f"ARRAY[{DATE}]",
    "timestamptz[]": f"ARRAY[{INSTANT}]", "text[]": "ARRAY['2024-01-15']",
}  # fmt: skip
UNARY_FORMS = [
    "abs(#)", "sqrt(#)", "upper(#)", "md5(#)", "length(#)", "concat(#)", "concat_ws(',', #)", "format('%s', #)",
    "quote_literal(#)", "'a' || #", "to_jsonb(#)", "to_json(#)::text", "jsonb_build_array(#)", "to_char(#, '9')",
    "jsonb_build_object('a', #)", "json_build_array(#)::text", "array_to_string(#, ',')", "array_to_json(#)::text",
    "date_trunc('day', #)", "date_trunc('day', #, 'UTC')", "date_part('hour', #)", "extract(day FROM #)", "date(#)",
    "# AT TIME ZONE 'UTC'", "isfinite(#)", "to_timestamp(#)", "to_timestamp(#, 'YYYY-MM-DD HH24:MI')", "cardinality(#)",
    "to_date(#, 'YYYY-MM-DD HH24:MI')", "justify_days(#)", "encode(#, 'hex')", "convert_to(#, 'UTF8')", "# IS NULL",
    "convert_from(#, 'UTF8')", "make_date(#, 1, 1)", "make_timestamptz(#, 1, 1, 0, 0, 0)", "format_type(23, #)",
    "jsonb_typeof(#)", "num_nulls(#)", "ARRAY[#]", "(SELECT #)", "coalesce(1, length(concat(#)))",
    *(f"(#)::{type_name}" for type_name in TYPED_VALUES),
]  # fmt: skip
BINARY_FORMS = ["# + @", "# - @", "# < @", "age(#, @)", "coalesce(#, @)", "greatest(#, @)", "nullif(#, @)",
                "# IN (@, @)", f"date_bin({INTERVAL}, #, @)"]  # fmt: skip


def list_differences(connection, postgres, queries):
    """Returns the differences, and the number of queries that both servers accept."""
    differences, compared_count = [], 0
    for query in queries:
        expected = fetch_outcome(postgres, query)
        actual = expected if isinstance(expected, str) else fetch_outcome(connection, query)
        if not isinstance(actual, str):
            compared_count += 1
        if actual not in (expected, "0A000", "42883"):
            differences.append(f"{query}\n  expected {expected}\n  actual {actual}")
    return differences, compared_count


def test_constant_keys_follow_the_volatility_of_their_functions(connection, postgres):
    times = [DATE, TIMESTAMP, INSTANT, INTERVAL, TIME]
    keys = [form.replace("#", value) for form in UNARY_FORMS for value in TYPED_VALUES.values()]
    keys += [form.replace("#", left).replace("@", right) for form in BINARY_FORMS for left in times for right in times]
    keys += ["current_user::text", "current_date", "version()", "EXISTS (SELECT)", "1 + (SELECT 1)"]
    queries = [f"SELECT y IS NULL FROM (SELECT {key} AS x, {key} AS y GROUP BY ROLLUP (x)) s" for key in keys]
    differences, compared_count = list_differences(connection, postgres, queries)
    assert not differences, "\n".join(differences)
    assert compared_count > 400


def generate_query(generator, values):
    targets = [generator.choice(values) for _ in range(3)]

    def choose_key():
        index = generator.randrange(3)
        return generator.choice([f"c{index}", str(index + 1), f"({targets[index]})"])

    keys = [choose_key() for _ in range(3)]
    grouping = generator.choice(
        ["ROLLUP ({}, {}, {})", "CUBE ({}, {}, {})", "{}, ROLLUP ({}, {})", "GROUPING SETS (({}), ({})), {}",
         "DISTINCT ROLLUP ({}), ROLLUP ({}, {})"]
    ).format(*keys)  # fmt: skip
    value = generator.choice(targets)
    extra = generator.choice([f"{value} IS NULL", f"grouping({value})", f"count({value}) OVER ()", "count(*)"])
    having = generator.choice(["", "", f"HAVING {value} IS NOT NULL"])
    select_list = ", ".join(f"{target} AS c{index}" for index, target in enumerate(targets))
    return f"SELECT {select_list}, {extra} AS extra FROM items GROUP BY {grouping} {having}"


def test_keys_are_identified_by_their_entry_of_the_select_list(connection, postgres):
    for server in (connection, postgres):
        server.execute(TABLE)
    generator = random.Random(1)
    values = ["n", "s", "n + 1", "1 + 1", "2::bigint", "'k'::text", "concat('k')", "(SELECT 7)"]
    queries = [generate_query(generator, generator.sample(values, 2)) for _ in range(800)]
    differences, compared_count = list_differences(connection, postgres, queries)
    assert not differences, "\n".join(differences)
    assert compared_count > 400


FOLDED_SPELLINGS = [
    ["n + 2", "n + (1 + 1)", "n + abs(-2)", "n"],
    ["n + 2", "(n + (1 + 1)) * 3", "(n + 2) * 3", "n"],
    ["n", "CASE WHEN 1 < 2 THEN n END", "CASE WHEN 1 < 2 THEN n END + 1", "n + 1"],
    ["s || 'ab'", "s || ('a' || 'b')", "s || lower('AB')", "s"],
]
AMBIGUOUS_SPELLINGS = [
    ["n", "coalesce(NULL, n)", "coalesce(n)", "greatest(n)", "coalesce(NULL, n) + 1", "n + 1"],
    ["n + 2", "n + length(concat('ab'))", "n + length(concat('a' || 'b'))", "n + length(concat('a', 'b'))", "n"],
    ["(n > 1)", "(n > 1 AND 1 < 2)", "(n > 1 OR false)", "(NOT NOT n > 1)", "n"],
    ["(n > 1)", "(NOT n <= 1)", "((n > 1) = true)", "((n <= 1) = false)", "n"],
]


@pytest.mark.parametrize("values", FOLDED_SPELLINGS + AMBIGUOUS_SPELLINGS, ids=lambda values: values[1])
def test_keys_are_matched_after_constant_folding(connection, postgres, values):
    for server in (connection, postgres):
        server.execute(TABLE)
    generator = random.Random(1)
    queries = [generate_query(generator, values) for _ in range(400)]
    differences, compared_count = list_differences(connection, postgres, queries)
    assert not differences, f"{len(differences)} differences\n" + "\n".join(differences)
    assert compared_count > 50
    if values in FOLDED_SPELLINGS:
        assert [query for query in queries if fetch_outcome(connection, query) == "0A000"] == []
