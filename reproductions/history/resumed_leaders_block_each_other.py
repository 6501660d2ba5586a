"""Exits 1 if two former leaders of five log servers, resumed together, cannot vote when the current leader fails a second later."""
import threading
from log_support import *

MAX_WRITE_SECONDS, ATTEMPT_COUNT = 2.5, 12

with Cluster("resumed_leaders", 17670, workers=1, log_servers=5, java_options="-XX:TieredStopAtLevel=1") as cluster:
    cluster.run_sql("CREATE TABLE events (id int)")
    stop_event, write_times = threading.Event(), []

    def insert_rows():
        connection = cluster.connect()
        while not stop_event.wait(0.01):
            connection.execute("INSERT INTO events VALUES (1)")
            write_times.append(time.time())

    def pause_leader(*paused_ids):
        """Pauses the leader, once that is none of paused_ids."""
        leader = require_result(wait_until(lambda: (node_id := get_leader(cluster)) not in paused_ids and node_id, 20, 0.05), "a new leader")
        time.sleep(0.5)
        cluster.signal_node(leader, signal.SIGSTOP)
        return leader

    (writer := threading.Thread(target=insert_rows, daemon=True)).start()
    for attempt in range(1, ATTEMPT_COUNT + 1):
        require_result(wait_until_alive(cluster, *cluster.list_nodes("log")), "all log servers are ALIVE")
        time.sleep(2)
        first = pause_leader()
        second = pause_leader(first)
        third = require_result(wait_until(lambda: (node_id := get_leader(cluster)) not in (first, second) and node_id, 20, 0.05), "a third leader")
        time.sleep(3.5)
        cluster.signal_node(first, signal.SIGCONT)
        if IS_CONTROL:
            time.sleep(6)
        cluster.signal_node(second, signal.SIGCONT)
        time.sleep(1)
        cluster.signal_node(third, signal.SIGSTOP)
        time.sleep(0.1)
        write_count, start_time = len(write_times), time.time()
        require_result(wait_until(lambda: len(write_times) > write_count, 30, 0.01), "writes resume")
        delay_seconds = time.time() - start_time
        cluster.signal_node(third, signal.SIGCONT)
        print(f"attempt {attempt}: writes stopped for {delay_seconds:.1f} s")
        if delay_seconds > MAX_WRITE_SECONDS:
            break
    stop_event.set()
    writer.join()
    print("Ratis failed to step down on:", [node_id for node_id in cluster.list_nodes("log") if "Failed to step down" in read_node_log(cluster, node_id)])
print(f"expected: with four of five log servers running, writes stop for under {MAX_WRITE_SECONDS} s\nactual:   {delay_seconds:.1f} s")
sys.exit(delay_seconds > MAX_WRITE_SECONDS)
