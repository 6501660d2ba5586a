"""After an UPDATE in the same block or query, one SELECT sees a part of a concurrent atomic write.

A writer moves one shipment between two statuses with single UPDATE statements. The reader's query counts the
shipments of both statuses, whose sum is always 10. Each scan of the table is a dry run of its own.
--control omits the reader's UPDATE. --postgres runs the same statements on PostgreSQL.
"""
import sys, threading, time
from collections import Counter
from clients_support import IS_CONTROL, PostgresServer, exit_on_setup_failure
from harness import Cluster, connect_to_port

PORT = 27410
QUERY = """SELECT (SELECT count(*) FROM shipments WHERE status = 'loading')
                + (SELECT count(*) FROM shipments WHERE status = 'moving')"""
UPDATE = "SELECT 1" if IS_CONTROL else "UPDATE shipments SET note = 'checked' WHERE id = 1"


def toggle_status(deadline):
    with connect_to_port(PORT) as connection:
        while time.time() < deadline:
            connection.execute("UPDATE shipments SET status = CASE status WHEN 'loading' THEN 'moving' ELSE 'loading' END WHERE id = 2")


with exit_on_setup_failure(), PostgresServer(PORT) if "--postgres" in sys.argv else Cluster("query_after_update", PORT, workers=1):
    connection = connect_to_port(PORT)
    connection.execute("CREATE TABLE shipments (id integer PRIMARY KEY, status text, note text)")
    connection.execute("INSERT INTO shipments SELECT id, 'loading', '' FROM generate_series(1, 10) id")
    writer = threading.Thread(target=toggle_status, args=(time.time() + 10,))
    writer.start()
    block_totals, script_totals = Counter(), Counter()
    while writer.is_alive():
        with connection.transaction():
            connection.execute(UPDATE)
            total = connection.execute(QUERY).fetchone()[0]
        block_totals[total] += 1
        cursor = connection.execute(f"{UPDATE}; {QUERY}", prepare=False)
        cursor.nextset()
        script_totals[cursor.fetchone()[0]] += 1
print(f"totals in committed blocks: {dict(block_totals)}; in multi-statement queries: {dict(script_totals)}")
sys.exit(int(set(block_totals + script_totals) != {10}))
