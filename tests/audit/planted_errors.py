"""Changes of a correct history, each with the rule of check_features that must detect it."""

import itertools


def select_record(history, kind, **fields):
    """Returns the middle one of the successful records of kind that have fields."""
    records = [record for record in history[kind] if "error" not in record and fields.items() <= record.items()]
    return records[len(records) // 2]


def change_sum(history):
    min(select_record(history, "read", view="ledger_joined")["rows"])[2] += 1


def tear_source_transaction(history):
    min(select_record(history, "read", view="bank")["rows"])[1] -= 1


def lose_write(history):
    write = select_record(history, "write", table="events")
    history["write"].append(write | {"number": 900_000_000, "position": "0:999999999"})


def move_repeated_write(history):
    history["write"].append(select_record(history, "write", table="stock") | {"position": "0:1"})


def repeat_old_read(history):
    end = history["stop"][0]["end"]
    history["read"].append(select_record(history, "read", view="ledger") | {"start": end, "end": end})


def omit_index_row(history):
    select_record(history, "read", view="ledger")["top_rows"].pop(0)


def omit_subscription_epoch(history):
    history["epoch"].remove(select_record(history, "epoch", view="ledger", is_filtered=False))


def leak_filtered_row(history):
    select_record(history, "epoch", view="ledger_fresh", is_filtered=True)["changes"].append([1, 30, 1, 1])


def repeat_kafka_record(history):
    records = history["topic"][0]["records"]
    records.insert(100, records[100])


def omit_kafka_epoch(history):
    topic = select_record(history, "topic", view="stock_rows")
    epoch = topic["records"][len(topic["records"]) // 2][1]
    topic["records"] = [record for record in topic["records"] if record[1] != epoch]


def repeat_request_with_new_key(history):
    requests = history["requests"][0]["requests"]
    requests.insert(41, requests[40] | {"key": "new", "is_accepted": True})


def revert_target(history):
    history["target_read"].append(select_record(history, "target_read", view="stock_rows"))


def read_after_revoke(history):
    pairs = itertools.pairwise(history["privilege"])
    start = next(change["end"] for change, _ in pairs if not change["is_granted"] and "error" not in change) + 1e-6
    history["guest_read"].append({"start": start, "end": start})


def split_definitions(history):
    select_record(history, "version_read")["rows"][0][1] += 1


def change_restored_count(history):
    history["restore"][0]["views"]["ledger"][0][1] -= 1


PLANTED_ERRORS = [
    (change_sum, "READ_EXACT"),
    (tear_source_transaction, "READ_EXACT"),
    (lose_write, "NO_LOST_WRITE"),
    (move_repeated_write, "WRITE_ID_HAS_ONE_POSITION"),
    (repeat_old_read, "EPOCH_NEVER_DECREASES"),
    (omit_index_row, "INDEX_EQUALS_SCAN"),
    (omit_subscription_epoch, "SUBSCRIPTION_HAS_EVERY_EPOCH"),
    (leak_filtered_row, "FILTER_EXACT"),
    (repeat_kafka_record, "KAFKA_ONCE_IN_ORDER"),
    (omit_kafka_epoch, "KAFKA_HAS_EVERY_EPOCH"),
    (repeat_request_with_new_key, "HTTP_EXACT"),
    (revert_target, "POSTGRES_NEVER_DECREASES"),
    (read_after_revoke, "PRIVILEGE_APPLIES"),
    (split_definitions, "DEFINITIONS_ATOMIC"),
    (change_restored_count, "RESTORE_EXACT"),
]
