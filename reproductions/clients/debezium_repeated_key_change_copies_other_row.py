"""Exits 1 if a repeated Debezium key change gives a row the omitted large value of another row.

After a crash, Debezium sends the events since its last stored offset again. With --control no event is repeated.
"""
import sys
from harness import *
from clients_support import *
from key_change_support import *

SCENARIOS = {
    "swap": (SWAP_EVENTS, [(1, "bbb"), (2, "aaa")]),
    "snapshot": ([create_event("r", 1, "aaa", 25), create_event("r", 2, "bbb", 25)] + SWAP_EVENTS, [(1, "bbb"), (2, "aaa")]),
    "shift": (create_key_change(2, 3, 30) + create_key_change(1, 2, 40), [(2, "aaa"), (3, "bbb")]),
    "reuse": (create_key_change(1, 3, 30) + [create_event("c", 1, "c" * 10_000, 40)], [(1, "ccc"), (2, "bbb"), (3, "aaa")])}

has_bug = False
with exit_on_setup_failure(), KafkaBroker(17678) as broker, Cluster("debezium_repeated_key_change", 17670, workers=1) as cluster:
    for name, (changes, expected) in SCENARIOS.items():
        for has_headers in (True, False):
            table = f"{name}_{'with' if has_headers else 'without'}_headers"
            records = INITIAL_EVENTS + changes * (1 if IS_CONTROL else 2)
            broker.run_command("create", table, 1)
            broker.send_records(table, records if has_headers else [record[:2] for record in records])
            create_table(cluster, broker, table)
            wait_for_offset(cluster, table, len(records))
            actual = select_prefixes(cluster, table)
            print(f"{table}: expected={expected} actual={actual}")
            has_bug |= actual != expected
sys.exit(has_bug)
