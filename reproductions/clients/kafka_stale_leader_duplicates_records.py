"""A former partition leader that is cut off from Kafka's controller makes a table store records twice (KAFKA-1).

Broker 2 leads the partition and loses its connection to the controller, which elects the in-sync broker 1. Kafka loses
no record. Both tables read all 20 records. A later reader session that asks broker 2 must not take its shorter log for
a truncation. ALTER TABLE starts the sessions, as does any restart or failure of a reader. With --control, broker 2 is
killed instead.
"""

import json
import sys
import time

from broker_group_support import SMALL_HEAPS, BrokerGroup
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster, wait_until

TABLES = {"stopping": "stop", "skipping": "skip"}
SESSION_COUNT = 30

with (
    exit_on_setup_failure(),
    BrokerGroup(28600, 2) as brokers,
    Cluster("kafka_stale_leader", 28610, workers=1, heap_options=SMALL_HEAPS) as cluster,
):

    def count_rows(table):
        return cluster.run_sql(f"SELECT count(*) FROM {table}")[0][0]

    def list_truncations(table):
        return cluster.run_sql(
            f"SELECT stop_error FROM termflow.kafka_partitions WHERE table_name = '{table}' AND stop_error IS NOT NULL"
        ) + cluster.run_sql(f"SELECT message FROM termflow.kafka_errors WHERE table_name = '{table}'")

    def restart_readers(tables, is_done):
        """Starts up to SESSION_COUNT sessions of each table, until is_done(table)."""
        for index in range(SESSION_COUNT):
            tables = [table for table in tables if not is_done(table)]
            for table in tables:
                cluster.run_sql(f"ALTER TABLE {table} SET (allow_rounding = {index % 2 == 0})")
            if wait_until(lambda tables=tables: all(map(is_done, tables)), 2):
                return True
        return False

    brokers.create_topic("events", "2,1")
    brokers.send_records("events", [json.dumps({"id": index}) for index in range(10)])
    for table, policy in TABLES.items():
        cluster.run_sql(
            f"CREATE TABLE {table} (id int) WITH ({brokers.format_options('events')},"
            f" readers = 1, on_error = '{policy}')"
        )
    assert wait_until(lambda: all(count_rows(table) == 10 for table in TABLES), 60)

    if IS_CONTROL:
        brokers.kill_member(2)
    else:
        brokers.controller_link.set_blocked(True)
    time.sleep(6)  # Twice broker.session.timeout.ms.
    brokers.run_command("close")
    brokers.send_records("events", [json.dumps({"id": index}) for index in range(10, 20)])
    assert restart_readers(TABLES, lambda table: count_rows(table) >= 20)
    restart_readers(TABLES, list_truncations)
    truncations = {table: list_truncations(table) for table in TABLES}

    brokers.controller_link.set_blocked(False)
    if truncations["stopping"]:
        cluster.run_sql("ALTER TABLE stopping RESUME")
    brokers.send_records("events", [json.dumps({"id": 20})])
    assert wait_until(lambda: all(cluster.run_sql(f"SELECT 1 FROM {table} WHERE id = 20") for table in TABLES), 90)
    row_counts = {table: count_rows(table) for table in TABLES}
print(f"expected: 21 rows in each table, and no truncation\nactual: {row_counts}, {truncations}")
sys.exit(0 if set(row_counts.values()) == {21} and not any(truncations.values()) else 1)
