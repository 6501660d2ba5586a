"""The records that Debezium sends for rows with a large value, and for changes of their keys."""
import json


def create_event(operation, key, description, lsn):
    row = {"id": key, "description": description}
    return json.dumps({"id": key}), json.dumps(
        {"op": operation, "before" if operation == "d" else "after": row, "source": {"lsn": lsn, "ts_ms": 1_700_000_000_000 + lsn}})


def create_key_change(old_key, new_key, lsn):
    deletion = create_event("d", old_key, None, lsn)
    creation = create_event("c", new_key, "__debezium_unavailable_value", lsn)
    deletion_header = ("__debezium.newkey", creation[0])
    return [(*deletion, *deletion_header), (deletion[0], None, *deletion_header), (*creation, "__debezium.oldkey", deletion[0])]


def create_table(cluster, broker, table):
    cluster.run_sql(f"CREATE TABLE {table} (id int PRIMARY KEY, description text) WITH ({broker.format_options(table)}, envelope = 'debezium')")


def select_prefixes(cluster, table):
    return cluster.run_sql(f"SELECT id, left(description, 3) FROM {table} ORDER BY id")


INITIAL_EVENTS = [create_event("c", 1, "a" * 10_000, 10), create_event("c", 2, "b" * 10_000, 20)]
SWAP_EVENTS = create_key_change(1, 0, 30) + create_key_change(2, 1, 40) + create_key_change(0, 2, 50)
