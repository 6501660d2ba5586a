"""Exits 1 if a partition move that does not fit its target leaves a copy that blocks the target's writes after the cancellation."""
from operator_support import *
from log_support import get_used_bytes

STATEMENT_COUNT_PER_PARTITION = 15
ROW_COUNT_PER_STATEMENT = 2000  # Of 10 kB each.


def get_directory_mebibytes(cluster, node_id):
    return get_used_bytes(cluster, node_id) >> 20


def has_bug():
    with NodeCluster("canceled_move", 21600) as cluster:
        for node_id in ("c0", "w0", "f0"):
            cluster.launch_node(node_id)
        cluster.launch_log_group(["l0"], "--disk", "1GB")
        group_ids = ["l3", "l4", "l5"]
        cluster.launch_log_group(group_ids, "--join")
        cluster.wait_for_nodes(cluster.processes, "ALIVE", "DRAINING")
        require_command(cluster, "add-log-group", "l3")
        cluster.run_sql("CREATE TABLE events (body text) WITH (partitions = 2)")
        cluster.run_sql("CREATE TABLE orders (body text) WITH (partitions = 2)")

        def insert_rows(table_name, producer, sequence, row_count):
            # The names a and b select different partitions, which are in different groups.
            return cluster.try_sql(f"SET termflow.write_id = '{producer}:{sequence}'; INSERT INTO {table_name} "
                                   f"SELECT repeat(md5(n::text), 320) FROM generate_series(1, {row_count}) AS n", 40)

        for sequence in range(STATEMENT_COUNT_PER_PARTITION):
            for producer in "ab":
                result = insert_rows("events", producer, sequence, ROW_COUNT_PER_STATEMENT)
                check_setup(not result.startswith("ERROR"), result)
        print(f"before the move: l0 has {get_directory_mebibytes(cluster, 'l0')} MiB")
        if not IS_CONTROL:
            print(cluster.try_sql("CALL termflow.remove_log_group('l3')", 10))
        require_command(cluster, "add-log-group", "l3")

        sequences = iter(range(1000))
        def can_write():
            results = [insert_rows("orders", producer, next(sequences), 500) for producer in "ab"]
            can_write.errors = [result for result in results if result.startswith("ERROR")]
            return not can_write.errors
        has_resumed = wait_until(can_write, 20, 1)
        print(f"after the cancellation: l0 has {get_directory_mebibytes(cluster, 'l0')} MiB, errors={can_write.errors}")
        if not has_resumed:
            return True

        cluster.kill_nodes("l0")
        cluster.launch_log_group(["l0"])
        require_command(cluster, "remove-log-group", "l3")
        rows = cluster.run_sql("SELECT count(body) FROM events")
        print(f"after a second move, with more space: {rows}")
        return rows != [(2 * STATEMENT_COUNT_PER_PARTITION * ROW_COUNT_PER_STATEMENT,)]


run_main(has_bug)
