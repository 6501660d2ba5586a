"""Exits 1 if large writes block for as long as the log leader's disk hangs, although both followers are healthy (NODE-2).

With --control, the disk hangs too, but the statements are small. It needs gcc.
"""
import tempfile, threading
from hung_disk_support import preload_hung_disk_library
from log_support import *

OUTAGE_SECONDS = 15
MAX_GAP_SECONDS = 10
ROW_COUNT = 10 if IS_CONTROL else 5000

with tempfile.TemporaryDirectory() as directory:
    cluster = Cluster("hung_leader_disk_blocks_large_writes", 6710, workers=3, coordinators=3, log_servers=3)
    preload_hung_disk_library(cluster, directory)
    with cluster:
        cluster.run_sql("CREATE TABLE events (id integer, note text)")
        cluster.run_sql("CREATE MATERIALIZED VIEW event_count AS SELECT count(*) FROM events")
        stop_event, success_times, errors = threading.Event(), [], []

        def write_events():
            while not stop_event.wait(0.2):
                result = cluster.try_sql(f"INSERT INTO events SELECT id, md5(id::text) FROM generate_series(1, {ROW_COUNT}) id", 60)
                if result.startswith("ERROR"):
                    errors.append(result)
                else:
                    success_times.append(time.time())

        threading.Thread(target=write_events, daemon=True).start()
        require_result(wait_until(lambda: len(success_times) >= 20, 30), "20 writes did not succeed in 30 s")
        leader = get_leader(cluster)
        os.symlink(os.path.realpath(cluster.get_node_directory(leader)) + "/", f"{directory}/hung")
        start_time = time.time()
        time.sleep(OUTAGE_SECONDS)
        times = [start_time, *[value for value in success_times if value > start_time], time.time()]
        gap_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
        print(f"leader before: {leader}, after: {get_leader(cluster)}; {len(times) - 2} writes in {OUTAGE_SECONDS} s; longest gap {gap_seconds:.1f} s; errors: {errors}")
        stop_event.set()
        os.unlink(f"{directory}/hung")
sys.exit(int(gap_seconds > MAX_GAP_SECONDS))
