"""Exits 1 if random source transactions, within which rows share the table's key, leave a table unlike its source.

The source has PRIMARY KEY (id), UNIQUE (code) DEFERRABLE INITIALLY DEFERRED and REPLICA IDENTITY FULL; the table's key is code.
The reader's frontend is killed within a transaction, and in the topics "repeated_*" Debezium then repeats its latest events.
With --control no two rows share a key.
"""
import itertools, json, os, random, sys
from harness import *
from clients_support import *

TABLES = ("object_keys", "scalar_keys", "no_keys", "repeated_object_keys", "repeated_no_keys")
ROUND_COUNT, GROUPS_PER_ROUND, KEY_COUNT = 3, 100, 5
generator = random.Random(int(os.environ.get("SEED", 1)))
source_rows, changes, ids = {}, [], itertools.count(1)


def change_row(row_id, code, transaction_id):
    before = source_rows.pop(row_id, None)
    if code is not None:
        source_rows[row_id] = {"code": code, "version": generator.randrange(3)}
    changes.append((row_id, {"op": "d" if code is None else "u" if before else "c", "before": before, "after": source_rows.get(row_id),
                             "source": {"lsn": len(changes) + 1, "txId": transaction_id, "ts_ms": 1_700_000_000_000 + transaction_id}}))


def run_transaction(codes, statement_count):
    transaction_id = next(ids)
    for _ in range(statement_count):
        row_ids = [row_id for row_id, row in source_rows.items() if row["code"] in codes]
        row_id, code = generator.choice(row_ids + [next(ids)]), generator.choice(codes)
        if row_id in source_rows:
            code = generator.choice([code, code, code, source_rows[row_id]["code"], None])
        if not IS_CONTROL or all(source_rows[other]["code"] != code for other in row_ids):
            change_row(row_id, code, transaction_id)
    for code in codes:
        while len(row_ids := [row_id for row_id, row in source_rows.items() if row["code"] == code]) > 1:
            free_codes = sorted(set(codes) - {row["code"] for row in source_rows.values()})
            change_row(generator.choice(row_ids), generator.choice(free_codes + [None]), transaction_id)


def send_changes(table, start_index, end_index):
    records = []
    for row_id, event in changes[start_index:end_index]:
        if table.startswith("repeated"):
            # A repeat cannot be distinguished from an equal row.
            event = event | {member: event[member] | {"id": row_id} for member in ("before", "after") if event[member]}
        key = None if table.endswith("no_keys") else str(row_id) if table == "scalar_keys" else json.dumps({"id": row_id})
        records += [(key, json.dumps(event))] + ([(key, None)] if key and event["op"] == "d" else [])
    broker.send_records(table, records)
    record_counts[table] += len(records)


has_bug, record_counts = False, dict.fromkeys(TABLES, 0)
with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_random_shared_keys", 17660, workers=1) as cluster:
    for table in TABLES:
        broker.run_command("create", table, 1)
        cluster.run_sql(f"CREATE TABLE {table} (code int PRIMARY KEY, version int NOT NULL, id int) WITH ({broker.format_options(table)}, envelope = 'debezium')")
    [frontend_id] = cluster.list_nodes("frontend")
    for round_index in range(ROUND_COUNT):
        start_index = len(changes)
        for group in range(round_index * GROUPS_PER_ROUND, (round_index + 1) * GROUPS_PER_ROUND):
            for statement_count in (6, 3, 20):
                run_transaction(range(group * KEY_COUNT, (group + 1) * KEY_COUNT), statement_count)
        kill_index = len(changes) - generator.randint(2, 6)
        repeat_index = kill_index - generator.randint(1, 5 ** (round_index + 1))
        for table in TABLES:
            send_changes(table, start_index, kill_index)
        for table in TABLES:
            wait_for_offset(cluster, table, record_counts[table])
        cluster.kill_nodes(frontend_id)
        for table in TABLES:
            send_changes(table, repeat_index if table.startswith("repeated") else kill_index, len(changes))
        cluster.start_node(frontend_id)
        expected = {(row["code"], row["version"]) for row in source_rows.values()}
        for table in TABLES:
            wait_for_offset(cluster, table, record_counts[table])
            wrong_codes = {code for code, _ in expected ^ set(cluster.run_sql(f"SELECT code, version FROM {table}"))}
            events = [json.loads(value) for value, in cluster.run_sql(f"SELECT record_value FROM termflow.kafka_errors WHERE table_name = '{table}'")]
            reported_codes = {event[member]["code"] for event in events for member in ("before", "after") if event[member]}
            print(f"{table}: wrong keys {sorted(wrong_codes)[:20]}, reported keys {sorted(reported_codes)[:20]}")
            has_bug |= bool(wrong_codes | reported_codes)
sys.exit(has_bug)
