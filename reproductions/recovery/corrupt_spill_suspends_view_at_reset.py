"""Exits 1 if a corrupt spill block that a rollback reads suspends the view for good, instead of resetting it."""
from operator_support import *

ROW_COUNT = 300_000


def corrupt_file(path):
    """Inverts one byte of each 4 KiB block."""
    with open(path, "r+b") as file:
        for position in range(100, os.path.getsize(path), 4096):
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, position)[0] ^ 0xFF]), position)


def has_bug():
    cluster = Cluster("corrupt_spill", 21700, workers=2, arguments=["--memory", "worker=128MB"])
    del cluster.environment["TERMFLOW_WORKER_JAVA_OPTIONS"]
    with cluster:
        cluster.run_sql("CREATE TABLE parcels (id int PRIMARY KEY, label text)")
        cluster.run_sql("CREATE MATERIALIZED VIEW labels WITH (parallelism = 1) AS SELECT id % 50000 AS bucket, "
                        "string_agg(label, ',' ORDER BY id) AS labels, percentile_disc(0.5) WITHIN GROUP (ORDER BY id) AS median "
                        "FROM parcels GROUP BY 1")
        insert_series(cluster, "parcels", "n, repeat(md5(n::text), 8)", ROW_COUNT)
        cluster.run_sql("FLUSH", 60)
        (owner_id,), = cluster.run_sql("SELECT node_id FROM termflow.tasks")
        spill_path = cluster.get_node_directory(owner_id) + "/spill"
        check_setup(os.path.getsize(spill_path) > 1 << 20, "the state was not spilled")
        holder_id = next(node_id for node_id in cluster.list_nodes("worker") if node_id != owner_id)
        with cluster.connect() as connection:
            # While the holder is frozen, the epoch with these changes cannot commit, so the reset has to roll it back.
            connection.execute("SELECT 1")
            cluster.signal_node(holder_id, signal.SIGSTOP)
            connection.execute("INSERT INTO parcels SELECT n * 100, 'changed' FROM generate_series(1, 2000) AS n "
                               "ON CONFLICT (id) DO UPDATE SET label = excluded.label")
            time.sleep(1.5)
            if not IS_CONTROL:
                corrupt_file(spill_path)
            connection.execute("ALTER MATERIALIZED VIEW labels RESET")
            cluster.signal_node(holder_id, signal.SIGCONT)
        is_running = wait_until(lambda: cluster.run_sql("SELECT state FROM termflow.views") == [("RUNNING",)], 35)
        print(cluster.run_sql("SELECT state, term, last_error FROM termflow.views"), cluster.run_sql("SELECT cause FROM termflow.resets"))
        return not is_running


run_main(has_bug)
