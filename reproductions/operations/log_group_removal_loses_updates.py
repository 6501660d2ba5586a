"""remove-log-group loses acknowledged updates of a table with a primary key, without any fault (P6, RESIZE-2).

Every table has additional, empty partitions for Kafka errors, and the removal moves those too. Each such move removes the
TableQueue of partition 0, which is not sealed. Statements of the old and the new queue then run on separate indexes.
Clients increment counters during the removal. Afterwards each counter must equal the number of acknowledged increments.
With --control, no group is removed.
"""
from operator_support import *

TABLE_NAMES = ["first_counters", "second_counters"]
ROW_COUNT = 2000
WRITER_COUNT = 6


def has_bug():
    with Cluster("log-group-removal-updates", 23400, workers=1, log_servers=6, heap_options={"LOG": "-Xmx500m"}) as cluster:
        for name in TABLE_NAMES:
            cluster.run_sql(f"CREATE TABLE {name} (id int PRIMARY KEY, total bigint)")
            cluster.run_sql(f"INSERT INTO {name} SELECT n, 0 FROM generate_series(1, {ROW_COUNT}) AS n")
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name}_view AS SELECT id, total FROM {name}")
        is_stopped, acknowledged_names, errors = threading.Event(), [], []

        def increment_counters(name):
            with cluster.connect() as connection:
                while not is_stopped.is_set():
                    try:
                        connection.execute(f"UPDATE {name} SET total = total + 1")
                        acknowledged_names.append(name)
                    except psycopg.Error as error:
                        errors.append(f"{name}: {error.sqlstate} {error}")
                        return

        writers = [threading.Thread(target=increment_counters, args=(name,)) for name in TABLE_NAMES * WRITER_COUNT]
        for writer in writers:
            writer.start()
        try:
            time.sleep(2)
            if IS_CONTROL:
                time.sleep(8)
            else:
                print(require_command(cluster, "remove-log-group", "log-3").splitlines()[-1])
            time.sleep(1)
        finally:
            is_stopped.set()
            for writer in writers:
                writer.join()
        print("errors:", errors[:3], "FLUSH:", cluster.try_sql("FLUSH", 10))
        print(cluster.try_sql("SELECT view_name, state, term, last_error FROM termflow.views"))
        is_wrong = False
        for name in TABLE_NAMES:
            expected_total = acknowledged_names.count(name)
            for relation_name in (name, f"{name}_view"):
                rows = cluster.try_sql(f"SELECT total, count(*) FROM {relation_name} GROUP BY total")
                print(f"{relation_name}: expected {[(expected_total, ROW_COUNT)]}, got {rows}")
                is_wrong |= rows not in [[(expected_total + unknown_count, ROW_COUNT)] for unknown_count in range(len(errors) + 1)]
        return is_wrong


run_main(has_bug)
