"""The schema and the deterministic inputs of the feature audit.

Every checked view starts with the columns (id, a, b), and its rows name the input that they were computed from.
The checker can thus verify any state that a reader, subscriber or sink has received without asking the cluster.
"""

import functools
import random

# Rows with id >= BLOCK_BASE have a bit in column b for each of BLOCK_SIZE consecutive write numbers.
BLOCK_BASE = 1000
BLOCK_SIZE = 40
PRODUCER_STRIDE = 1_000_000
KEY_COUNT = 60
# The row whose column a is the number of applied transactions.
SEQUENCE_ID = -1
GENERATION_ROW_COUNT = 50

LEDGER_QUERY = f"""
    SELECT k::bigint AS id, count(*) AS a, sum(v)::bigint AS b FROM {{0}} GROUP BY k UNION ALL
    SELECT {BLOCK_BASE} + number / {BLOCK_SIZE}, count(*), sum(bit)::bigint FROM {{0}} GROUP BY 1"""
BANK_QUERY = "SELECT id, a, b FROM accounts UNION ALL SELECT id, a, b FROM journal"
PADDED_QUERY = "SELECT *, repeat(md5(a::text), {padding_bytes} / 32) AS padding FROM stock"
VERSION_QUERY = "SELECT {0} AS version, count(*) AS n FROM stock"

# name: (input, options, query)
VIEWS = {
    "ledger": ("events", "parallelism = 3, retain_changes = '1 hour'", LEDGER_QUERY.format("events")),
    "ledger_fresh": ("events", "parallelism = 2, freshness = '1 second'", LEDGER_QUERY.format("events")),
    "ledger_joined": ("events", "parallelism = 2", "SELECT * FROM ledger JOIN ledger_fresh USING (id, a, b)"),
    "topic_ledger": ("records", "parallelism = 2, freshness = '2 seconds'", LEDGER_QUERY.format("records")),
    "bank": ("bank", "parallelism = 2", BANK_QUERY),
    "bank_accounts": (None, "parallelism = 2", "SELECT * FROM accounts"),
    "bank_joined": ("bank", "parallelism = 2", "SELECT * FROM bank_accounts UNION ALL SELECT * FROM journal"),
    "bank_replaced": ("bank", "parallelism = 2", BANK_QUERY),
    "stock_rows": ("stock", "parallelism = 2, freshness = '1 second'", PADDED_QUERY),
    "stock_slow": ("stock", "parallelism = 1, freshness = '10 seconds'", "SELECT * FROM stock"),
}
CHECKED_VIEWS = [name for name, (table, _, _) in VIEWS.items() if table]
UPSTREAM_VIEWS = {"ledger_joined": ["ledger", "ledger_fresh"], "bank_joined": ["bank_accounts"]}
SUBSCRIPTION_FILTER = "id < 20 AND a % 3 <> 0"


def matches_filter(row):
    return row[0] < 20 and row[1] % 3 != 0


@functools.cache
def generate_rows(table, number):
    """Returns the rows (number, bit, k, v) of a write to events, or of a Kafka record."""
    generator = random.Random(number)
    row_count = generator.randint(1, 60) if table == "events" else 1
    return [
        (
            number,
            (index == 0) << number % BLOCK_SIZE,
            int(generator.random() ** 3 * KEY_COUNT),
            generator.randrange(999),
        )
        for index in range(row_count)
    ]


def generate_steps(sequence):
    """Returns the steps (operation, key, amount) of a transaction. None of them is idempotent as a whole."""
    generator = random.Random(sequence)
    operations = ["truncate"] * (generator.random() < 0.02) + generator.choices(["add", "delete"], [5, 1], k=6)
    return [(name, generator.randrange(KEY_COUNT), generator.randint(1, 99)) for name in operations]


def format_statements(sequence, table, sequence_table):
    templates = {
        "truncate": "TRUNCATE {table}",
        "delete": "DELETE FROM {table} WHERE id = {key}",
        "add": "INSERT INTO {table} VALUES ({key}, {amount}, 1)"
        " ON CONFLICT (id) DO UPDATE SET a = {table}.a + excluded.a, b = {table}.b + 1",
    }
    statements = [
        templates[name].format(table=table, key=key, amount=amount) for name, key, amount in generate_steps(sequence)
    ]
    return [
        *statements,
        f"INSERT INTO {sequence_table} VALUES ({SEQUENCE_ID}, {sequence}, 0)"
        " ON CONFLICT (id) DO UPDATE SET a = excluded.a",
    ]


def compute_keyed_states(last_sequence):
    """Returns the sorted rows after each number of transactions up to last_sequence."""
    states, rows = [[]], {}
    for sequence in range(1, last_sequence + 1):
        for name, key, amount in generate_steps(sequence):
            if name == "truncate":
                rows.clear()
            elif name == "delete":
                rows.pop(key, None)
            else:
                total, count = rows.get(key, (0, 0))
                rows[key] = (total + amount, count + 1)
        rows[SEQUENCE_ID] = (sequence, 0)
        states.append(sorted((key, *values) for key, values in rows.items()))
    return states
