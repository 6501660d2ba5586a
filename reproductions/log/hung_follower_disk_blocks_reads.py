"""Exits 1 if a table scan or a new view blocks or fails because the disk of one log follower hangs (NODE-2, P4).

The other two replicas are healthy. With --control, the follower's process is paused instead. It needs gcc.
"""
import tempfile, threading
from hung_disk_support import preload_hung_disk_library
from log_support import *

MAX_DURATION_SECONDS = 20
FRONTEND_COUNT = 2

with tempfile.TemporaryDirectory() as directory:
    # The table is larger than the cache of recent rows, which has an eighth of the heap.
    cluster = Cluster("hung_follower_disk_blocks_reads", 6730, workers=3, coordinators=3, log_servers=3, frontends=FRONTEND_COUNT, heap_options={"LOG": "-Xmx400m"})
    preload_hung_disk_library(cluster, directory)
    with cluster:
        cluster.run_sql("CREATE TABLE events (id integer, note text)")
        for _ in range(25):
            cluster.run_sql("INSERT INTO events SELECT id, repeat(md5(id::text), 32) FROM generate_series(1, 5000) id")
        stop_event, durations = threading.Event(), []

        def write_events():
            while not stop_event.wait(0.1):
                cluster.try_sql("INSERT INTO events VALUES (0, '')")

        def measure_statement(statement, frontend_index):
            start_time = time.time()
            result = cluster.try_sql(statement, 45, frontend_index)
            durations.append(time.time() - start_time)
            print(f"  {time.time() - start_time:.1f} s: {statement[:32]}: {result}")

        def run_statements(view_name):
            query = "SELECT sum(length(note)) FROM events"
            statements = [(query, index) for index in range(FRONTEND_COUNT)] + [(f"CREATE MATERIALIZED VIEW {view_name} WITH (parallelism = 3) AS {query}", 0)]
            threads = [threading.Thread(target=measure_statement, args=statement) for statement in statements]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
            print("  resets:", cluster.run_sql("SELECT view_name, cause FROM termflow.resets"))
            cluster.run_sql(f"DROP MATERIALIZED VIEW IF EXISTS {view_name}")

        threading.Thread(target=write_events, daemon=True).start()
        print("without a fault")
        run_statements("total")
        require_result(max(durations) < MAX_DURATION_SECONDS, "the statements are slow without a fault")
        leader = get_leader(cluster)
        for follower in cluster.list_nodes("log"):
            if follower == leader or max(durations) > MAX_DURATION_SECONDS:
                continue
            print(f"fault on {follower}")
            if IS_CONTROL:
                cluster.signal_node(follower, signal.SIGSTOP)
            else:
                os.symlink(os.path.realpath(cluster.get_node_directory(follower)) + "/", f"{directory}/hung")
            run_statements("total")
            if IS_CONTROL:
                cluster.signal_node(follower, signal.SIGCONT)
            else:
                os.unlink(f"{directory}/hung")
            require_result(wait_until_alive(cluster, follower), f"{follower} did not return")
            time.sleep(2)
        stop_event.set()
sys.exit(int(max(durations) > MAX_DURATION_SECONDS))
