"""Exits 1 if the creation of slow views on one table stops a trivial view on another table (B7, P4, VIEW-1).

Each call of the slow expression takes about 0.1 ms. With --control, the slow views compute the same values from a
narrow column, so they use the same processor time but fetch few bytes.
"""
import threading
from log_support import *

SLOW_VIEW_COUNT = 6
DURATION_SECONDS = 20
MAX_STALENESS_MS = 5000
BODY_EXPRESSION = "repeat(md5(id::text), 8)"

with Cluster("slow_views_block_log_reads_of_light_view", 6770, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE documents (id integer, body text)")
    for start in range(0, 100_000, 20_000):
        cluster.run_sql(f"INSERT INTO documents SELECT id, {BODY_EXPRESSION} FROM generate_series({start + 1}, {start + 20_000}) id")
    cluster.run_sql("CREATE TABLE events (id integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW event_count AS SELECT count(*) FROM events")
    for index in range(SLOW_VIEW_COUNT):
        statement = f"CREATE MATERIALIZED VIEW slow_{index} AS SELECT sum(ascii(md5(repeat({BODY_EXPRESSION if IS_CONTROL else 'body'}, 200)))) FROM documents"
        threading.Thread(target=cluster.try_sql, args=(statement, 60), daemon=True).start()
    max_staleness_ms, max_unread_bytes, deadline = 0, 0, time.time() + DURATION_SECONDS
    while time.time() < deadline:
        cluster.run_sql("INSERT INTO events VALUES (1)")
        (staleness_ms,), = cluster.run_sql("SELECT staleness_ms FROM termflow.views WHERE view_name = 'event_count'")
        max_staleness_ms = max(max_staleness_ms, staleness_ms)
        with open("/proc/net/tcp") as ipv4_sockets, open("/proc/net/tcp6") as ipv6_sockets:
            unread_bytes = max(int(line.split()[4].split(":")[1], 16) for line in ipv4_sockets.readlines()[1:] + ipv6_sockets.readlines()[1:])
        if staleness_ms > MAX_STALENESS_MS:
            max_unread_bytes = max(max_unread_bytes, unread_bytes)
        time.sleep(0.2)
    print(f"maximum staleness of event_count: {max_staleness_ms} ms; largest receive queue while it was stale: {max_unread_bytes} bytes")
    print(cluster.run_sql("SELECT view_name, state, committed_epoch FROM termflow.views ORDER BY 1 LIMIT 3"))
sys.exit(int(max_staleness_ms > MAX_STALENESS_MS))
