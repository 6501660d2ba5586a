"""Exits 1 if a log group that starts on three empty directories, as with unmounted volumes, answers with empty tables."""
from operator_support import *


def has_bug():
    with Cluster("emptied_log_group", 23300, workers=1, log_servers=3) as cluster:
        log_ids = cluster.list_nodes("log")

        def restart_log_servers(replace_directory):
            cluster.kill_nodes(*log_ids)
            for node_id in log_ids:
                replace_directory(cluster.get_node_directory(node_id), f"{cluster.directory}/{node_id}.original")
                cluster.start_node(node_id)

        def mount_original(directory, original):
            shutil.rmtree(directory)
            os.rename(original, directory)

        def count_rows(timeout_seconds):
            return wait_until(lambda: cluster.run_sql("SELECT count(*) FROM events", 5), timeout_seconds)

        cluster.run_sql("CREATE TABLE events (id int)")
        cluster.run_sql("INSERT INTO events SELECT generate_series(1, 100)")
        time.sleep(1)
        restart_log_servers(shutil.copytree if IS_CONTROL else os.rename)
        while_empty = count_rows(15)
        restart_log_servers(mount_original)
        after_return = count_rows(60)
        print(f"on empty directories: expected=None actual={while_empty}; on the originals: expected=[(100,)] actual={after_return}")
        if while_empty not in (None, [(100,)]) or after_return != [(100,)]:
            return True

        # The documented remedy if the disks are lost for good.
        restart_log_servers(lambda directory, _: shutil.rmtree(directory))
        cluster.run_sql("DROP TABLE events")
        cluster.run_sql("CREATE TABLE events (id int)")
        after_drop = count_rows(60)
        print(f"after DROP TABLE and CREATE TABLE: expected=[(0,)] actual={after_drop}")
        return after_drop != [(0,)]


run_main(has_bug)
