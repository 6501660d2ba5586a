"""Exits 1 if replacing workers one at a time, each after a complete drain, destroys a pinned epoch and its dependent."""
from operator_support import *

MAX_REPLACEMENT_COUNT = 8
# The control waits for the coordinator's periodic repair, which runs every 5 s.
PAUSE_SECONDS = 12 if IS_CONTROL else 0


def replace_worker(cluster, worker_id):
    cluster.run_sql(f"CALL termflow.drain('{worker_id}')", 60)
    cluster.kill_nodes(worker_id)
    shutil.rmtree(cluster.get_node_directory(worker_id))
    cluster.start_node(worker_id)
    cluster.wait_for_nodes([worker_id], "DRAINING")
    cluster.run_sql(f"CALL termflow.undrain('{worker_id}')")


def has_bug():
    with NodeCluster("drain_replaced_disk", 21300) as cluster:
        cluster.launch_cluster(["l0"], ["w0", "w1", "f0"])
        for statement in [
                "CREATE TABLE events (id int) WITH (retention = '1 second')",
                "CREATE TABLE rates (id int PRIMARY KEY, divisor int)",
                "INSERT INTO rates VALUES (1, 2)",
                "CREATE MATERIALIZED VIEW prices AS SELECT id, 10 / divisor AS price FROM rates",
                "CREATE MATERIALIZED VIEW totals AS SELECT sum(price) AS total FROM events JOIN prices USING (id)",
                "INSERT INTO events SELECT 1 FROM generate_series(1, 100)", "FLUSH"]:
            cluster.run_sql(statement)
        check_setup(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM events") == [(0,)], 20), "retention removed nothing")
        # The failing row pins the last good epoch of prices.
        cluster.run_sql("UPDATE rates SET divisor = 0")
        cluster.run_sql("FLUSH")

        for index in range(3 if IS_CONTROL else MAX_REPLACEMENT_COUNT):
            replace_worker(cluster, f"w{index % 2}")
            last_good_rows = cluster.try_sql("SELECT * FROM prices", 5)
            print(f"replacement_count={index + 1} prices={last_good_rows}")
            if last_good_rows != [(1, 5)] or wait_until(lambda: cluster.run_sql("SELECT 1 FROM termflow.resets WHERE cause LIKE '%lost%'"), 0.5):
                break
            time.sleep(PAUSE_SECONDS)

        cluster.run_sql("UPDATE rates SET divisor = 1")
        is_current = wait_until(lambda: cluster.run_sql("SELECT * FROM totals", 3) == [(1000,)], 15)
        print(f"expected=[(1000,)] actual={cluster.try_sql('SELECT * FROM totals', 5)}")
        print(cluster.run_sql("SELECT view_name, state, last_error FROM termflow.views"))
        return last_good_rows != [(1, 5)] or not is_current


run_main(has_bug)
