"""Random rows, changes, indexes and queries on a table with a column of each sortable type."""

import math
import random
from collections import Counter

# Each expression maps an integer n to a value. Small ranges cause ties, and some values are extreme.
COLUMNS = {
    "region": ("smallint", "n % 7 - 3"),
    "code": ("int", "(n % 2001 - 1000) * (n % 5) * 70001 / 1000"),
    "serial_number": (
        "bigint",
        "CASE n % 50 WHEN 0 THEN 9223372036854775807 WHEN 1 THEN -9223372036854775807 - 1 "
        "ELSE (n % 3001 - 1500) * (1::bigint << (n % 48)::int) END",
    ),
    "is_active": ("boolean", "n % 3 = 0"),
    "price": ("numeric(10, 2)", "(n % 4001 - 2000) / 8.0"),
    "wide_price": ("numeric(30, 3)", "(n % 4001 - 2000) * 12345678901234567.125"),
    "amount": ("numeric", "round((n % 601 - 300) / 4.0, (n % 4)::int)"),
    "speed": (
        "double precision",
        "CASE n % 40 WHEN 0 THEN 'NaN' WHEN 1 THEN 'Infinity' WHEN 2 THEN '-Infinity' WHEN 3 THEN '-0' "
        "WHEN 4 THEN '0' ELSE (n % 1001 - 500)::float8 / 3 END",
    ),
    "weight": ("real", "(n % 1001 - 500) / 4.0"),
    "label": ("text", "repeat('é', (n % 3)::int) || substr(md5((n % 3000)::text), 1, (n % 12)::int)"),
    "url": ("text", "repeat('path/', 22 + (n % 5)::int) || n % 2000"),
    "plate": ("varchar(12)", "'K' || n % 1500 || repeat(' ', (n % 2)::int)"),
    "grade": ("char(4)", "substr(md5((n % 300)::text), 1, (n % 5)::int)"),
    "payload": ("bytea", "decode(repeat('00', (n % 3)::int) || lpad(to_hex(n % 700), 4, '0'), 'hex')"),
    "token": ("uuid", "md5((n % 4000)::text)::uuid"),
    "due_date": ("date", "DATE '1970-01-01' + (n % 3001 - 1500)::int * 20"),
    "start_time": ("time", "TIME '00:00' + n % 1440 * INTERVAL '1 minute'"),
    "seen_at": ("timestamptz", "TIMESTAMPTZ '2000-01-01 00:00+00' + (n % 9001 - 4500) * INTERVAL '50 hours'"),
    "delay": ("interval", "n % 3 * INTERVAL '1 month' + (n % 121 - 60) * INTERVAL '1 day'"),
    "stops": ("int[]", "(ARRAY[(n % 5 - 2)::int, nullif(n % 4, 0)::int, (n % 300)::int])[1:(n % 7)::int]"),
    "tags": ("text[]", "(ARRAY[repeat('a', (n % 3)::int), nullif(n % 90, 0)::text])[1:(n % 5)::int]"),
}
DIRECTIONS = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
TABLE_DEFINITION = (
    "CREATE TABLE loads (id int PRIMARY KEY, "
    + ", ".join(f"{name} {type_name}" for name, (type_name, _) in COLUMNS.items())
    + ")"
)


def build_value(column, number_sql):
    """Returns the value of `column` for the integer expression `number_sql`."""
    type_name, expression = COLUMNS[column]
    tokens = expression.replace("(", "( ").split(" ")
    return f"({' '.join(f'({number_sql})' if token == 'n' else token for token in tokens)})::{type_name}"


def build_upsert(first_id, last_id, step, seed):
    """Returns a statement that gives every `step`-th id new values, of which one in 13 is NULL."""
    values = []
    for position, column in enumerate(COLUMNS):
        number = f"(id::bigint * {7919 + 210 * position} + {seed}) % 1000003"
        values.append(f"CASE WHEN {number} % 13 > 0 THEN {build_value(column, number)} END")
    return (
        f"INSERT INTO loads SELECT id, {', '.join(values)} FROM generate_series({first_id}, {last_id}, {step}) id "
        f"ON CONFLICT (id) DO UPDATE SET {', '.join(f'{column} = excluded.{column}' for column in COLUMNS)}"
    )


def normalize_rows(rows):
    """Makes the rows hashable, and NaN equal to itself."""

    def normalize_value(value):
        if isinstance(value, list):
            return tuple(value)
        return "NaN" if isinstance(value, float) and math.isnan(value) else value

    return [tuple(normalize_value(value) for value in row) for row in rows]


def check_query(connection, postgres, query, relation="indexed"):
    """Asserts that `relation` answers `query` as PostgreSQL's table does."""
    expected = normalize_rows(postgres.execute(query.replace("RELATION", "loads")).fetchall())
    actual = normalize_rows(connection.execute(query.replace("RELATION", relation)).fetchall())
    if "ORDER BY" not in query.rpartition(" b ")[2]:
        assert Counter(actual) == Counter(expected), f"{query}: {actual[:20]} instead of {expected[:20]}"
    else:
        assert actual == expected, f"{query}: {actual} instead of {expected}"


class QueryGenerator:
    """Generates indexes, and queries on RELATION that a prefix of an index serves."""

    def __init__(self, seed, row_count, columns=tuple(COLUMNS)):
        self.random = random.Random(seed)
        self.row_count = row_count
        self.indexes = []
        for column in columns:
            names = [column, *self.random.sample([other for other in COLUMNS if other != column], 2)]
            if self.random.random() < 0.25 and "region" not in names:
                names.insert(0, "region")
            self.indexes.append(
                [(name, self.random.choice(DIRECTIONS)) for name in names[: self.random.randint(2, len(names))]]
            )

    def create_indexes(self, connection, view):
        for number, index in enumerate(self.indexes):
            keys = ", ".join(name + direction for name, direction in index)
            connection.execute(f"CREATE INDEX {view}_{number} ON {view} ({keys})")

    def generate_change(self):
        first_id = self.random.randrange(self.row_count)
        last_id = first_id + self.random.choice([10, 500, self.row_count // 8])
        if self.random.random() < 0.3:
            return f"DELETE FROM loads WHERE id BETWEEN {first_id} AND {last_id} AND id % 5 > 0"
        return build_upsert(first_id, last_id, self.random.randint(1, 3), self.random.randrange(10**6))

    def generate_constant(self, column):
        if column == "id":
            return str(self.random.randrange(self.row_count))
        value = build_value(column, f"{self.random.randrange(1000003)}::bigint")
        is_number = column in ("code", "serial_number", "price", "wide_price", "amount")
        return f"({value} + 0.0005)" if is_number and self.random.random() < 0.2 else value

    def generate_equality(self, column):
        first, second = self.generate_constant(column), self.generate_constant(column)
        return self.random.choice(
            [
                f"{column} = {first}",
                f"{first} = {column}",
                f"{column} IN ({first}, {second}, NULL)",
                f"{column} IS NULL",
            ]
        )

    def generate_range(self, column):
        first, second = self.generate_constant(column), self.generate_constant(column)
        operator = self.random.choice(["<", "<=", ">", ">="])
        if column in ("label", "url", "plate") and self.random.random() < 0.3:
            return f"{column} LIKE left({first}, -1) || '{self.random.choice(['%', '_', '%1'])}'"
        return self.random.choice(
            [
                f"{column} {operator} {first}",
                f"{first} {operator} {column} AND {column} <> {second}",
                f"{column} > {first} AND {column} <= {second}",
                f"({column} {operator} {first} OR {column} IS NULL)",
                f"({column}, id) {operator} ({first}, {self.generate_constant('id')})",
                f"{column} IS NOT NULL",
                "true",
            ]
        )

    def generate_query(self):
        index = self.random.choice([*self.indexes, [("id", "")]])
        fixed_count = self.random.choice([0, 0, 1, len(index)])
        conditions = [self.generate_equality(name) for name, _ in index[:fixed_count]]
        conditions += [self.generate_range(name) for name, _ in index[fixed_count : fixed_count + 1]]
        if self.random.random() < 0.3:
            conditions.append(self.random.choice(["is_active", "NOT is_active", "region > 1", "weight > 124"]))
        where = " AND ".join(conditions)
        if self.random.random() < 0.2:
            return f"SELECT count(*), sum(id) FROM RELATION WHERE {where}"
        if self.random.random() < 0.1 and index[-1][0] not in ("is_active", "payload", "token"):
            return f"SELECT {self.random.choice(['min', 'max'])}({index[-1][0]}) FROM RELATION WHERE {where}"
        keys = index[self.random.randint(0, min(fixed_count, len(index) - 1)) :]
        keys = keys[: self.random.randint(1, len(keys))]
        # XOR with 1 reverses a direction, and with 2 or 3 it moves the NULLs.
        mask = self.random.choice([0, 0, 1, 1, 2, 3])
        order = [name + DIRECTIONS[DIRECTIONS.index(direction) ^ mask] for name, direction in keys]
        outputs = [name for name, _ in keys]
        if self.random.random() < 0.5:
            order.append("id")
            outputs.append("id")
        limit = f"LIMIT {self.random.choice([1, 7, 100])} OFFSET {self.random.choice([0, 0, 30])}"
        select_list = ", ".join(dict.fromkeys(outputs))
        return f"SELECT {select_list} FROM RELATION WHERE {where} ORDER BY {', '.join(order)} {limit}"

    def generate_join(self):
        left, right = self.random.choice(
            [("code", "id"), ("id", "id"), ("plate", "label"), ("id", "serial_number")]
            + [(column, column) for column in ("token", "amount", "speed", "plate", "grade", "delay", "price")]
        )
        first_id = self.random.randrange(self.row_count)
        few_rows = f"a.id BETWEEN {first_id} AND {first_id + self.random.choice([0, 3, 40])}"
        condition = f"a.{left} = b.{right}" + self.random.choice(["", " AND b.is_active", " AND a.region = b.region"])
        kind = self.random.choice(["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
        exists = f"{self.random.choice(['', 'NOT '])}EXISTS (SELECT FROM RELATION b WHERE {condition})"
        page = f"LIMIT {self.random.choice([1, 20])} OFFSET {self.random.choice([0, 5])}"
        unique_condition = self.random.choice(["a.code = b.id", "a.id = b.id + 1", "a.id = b.id AND b.weight > 120"])
        return self.random.choice(
            [
                f"SELECT a.id, b.id FROM RELATION a {kind} RELATION b ON {condition} WHERE {few_rows}",
                f"SELECT a.id FROM RELATION a WHERE {few_rows} AND {exists}",
                f"SELECT a.id, a.{left} IN (SELECT {right} FROM RELATION) FROM RELATION a WHERE {few_rows}",
                f"SELECT a.id, (SELECT max(b.id) FROM RELATION b WHERE b.{right} = a.{left}) FROM RELATION a "
                f"WHERE {few_rows}",
                f"SELECT a.id, b.id, c.id FROM RELATION a {kind} RELATION b ON {condition} "
                f"LEFT JOIN RELATION c ON c.id = b.code WHERE {few_rows}",
                f"SELECT a.id, b.id FROM RELATION a {kind} RELATION b ON {unique_condition} WHERE a.id > 0 "
                f"ORDER BY a.seen_at DESC, a.id {page}",
                f"SELECT a.id, b.id FROM (SELECT * FROM RELATION ORDER BY code, id {page}) a "
                f"JOIN RELATION b ON {condition}",
                f"SELECT a.id, b.id FROM (SELECT * FROM RELATION ORDER BY id LIMIT {first_id}) b "
                f"JOIN RELATION a ON {condition} WHERE {few_rows}",
            ]
        )
