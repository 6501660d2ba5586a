"""Exits 1 if a new view has a producer's write without its earlier ones, after an earlier release moved the producer
away from a slow log group. Needs TERMFLOW_SECOND_RELEASE."""
import itertools
from concurrent.futures import ThreadPoolExecutor
from operator_support import *

WRITE_ROW_COUNT = 1000


def load_events(cluster):
    connection, sequences = cluster.connect(), itertools.count(1)

    def write_rows():
        """Returns the partition of the write."""
        sequence = next(sequences)
        connection.execute(f"SET termflow.write_id = 'loader:{sequence}'")
        connection.execute(f"INSERT INTO events SELECT {sequence}, {sequence} * 100000 + n FROM generate_series(1, {WRITE_ROW_COUNT}) AS n")
        return connection.execute("SHOW termflow.last_write").fetchone()[0].split(":")[0]

    def signal_group(node_ids, signal_number):
        for node_id in node_ids:
            cluster.signal_node(node_id, signal_number)

    for _ in range(100):
        first_partition = write_rows()
    if IS_CONTROL:
        return
    log_server_ids = cluster.list_nodes("log")
    for group in [log_server_ids[:3], log_server_ids[3:]] * 5:
        for _ in range(8):
            signal_group(group, signal.SIGSTOP)
            (resumption := threading.Timer(0.5, signal_group, [group, signal.SIGCONT])).start()
            partition = write_rows()
            resumption.join()
            if partition != first_partition:
                return
    raise SetupError(f"the producer stayed in partition {first_partition}")


def has_bug():
    cluster = UpgradableCluster("old_producer_move", 21490, workers=1, log_servers=3, java_options="-XX:TieredStopAtLevel=1", arguments=["--log-groups", 2])
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with ThreadPoolExecutor() as executor, cluster:
        cluster.run_sql("CREATE TABLE events (sequence int, id int) WITH (partitions = 2)")
        load_events(cluster)
        cluster.upgrade()
        # The digest makes the view need several epochs to catch up.
        creation = executor.submit(cluster.run_sql, "CREATE MATERIALIZED VIEW progress AS SELECT count(*) AS row_count, "
                                   "max(sequence) AS last_sequence, max(md5(repeat(id::text, 5000))) AS digest FROM events", 120)
        while True:
            is_created = creation.done() and creation.result()
            rows = cluster.try_sql("SELECT row_count, coalesce(last_sequence, 0) FROM progress")
            if isinstance(rows, list) and any(row_count != last_sequence * WRITE_ROW_COUNT for row_count, last_sequence in rows):
                print(f"expected: {WRITE_ROW_COUNT} rows for each sequence; actual (row_count, last_sequence): {rows}")
                return True
            if is_created:
                check_setup(isinstance(rows, list), f"the view is unreadable: {rows}")
                return False
            time.sleep(0.05)


run_main(has_bug)
