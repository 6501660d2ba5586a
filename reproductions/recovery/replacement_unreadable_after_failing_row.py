"""Exits 1 if a view stops serving its last good epoch because a failing row arrived during CREATE OR REPLACE."""
import random, threading
from recovery_support import *

QUERY = "SELECT id, 100 / divisor AS ratio FROM rates"

with Cluster("replacement_failing_row", 17610, workers=2) as cluster:
    connection, writer = cluster.connect(), cluster.connect()
    connection.execute("CREATE TABLE rates (id int PRIMARY KEY, divisor int)")
    connection.execute("INSERT INTO rates VALUES (1, 4), (2, 5)")
    connection.execute(f"CREATE MATERIALIZED VIEW ratios AS {QUERY}")
    delay_seconds, result, deadline, attempt = 0.05, [], time.time() + 40, 0

    def write_rows():
        """Sends a valid write, and then one that fails the view."""
        time.sleep(random.random() * delay_seconds)
        writer.execute("UPDATE rates SET divisor = divisor % 9 + 1 WHERE id = 2")
        writer.execute("UPDATE rates SET divisor = 0 WHERE id = 1")
        writer.execute("FLUSH")

    while time.time() < deadline and isinstance(result, list):
        attempt += 1
        connection.execute("UPDATE rates SET divisor = 4 WHERE id = 1")
        connection.execute("FLUSH")
        thread, start_time = threading.Thread(target=write_rows), time.time()
        if not IS_CONTROL:
            thread.start()
        try:
            connection.execute(f"CREATE OR REPLACE MATERIALIZED VIEW ratios WITH (rebuild = true) AS {QUERY}")
            delay_seconds = time.time() - start_time
        except psycopg.errors.DivisionByZero:
            pass
        if IS_CONTROL:
            connection.execute("SELECT * FROM ratios")
            thread.start()
        thread.join()
        connection.execute("FLUSH")
        result = cluster.try_sql("SELECT * FROM ratios", 5)
    if not isinstance(result, list):
        time.sleep(3)
        result = cluster.try_sql("SELECT * FROM ratios", 5)
print(f"expected: the rows of the last good epoch\nactual:   {result} after {attempt} attempts")
sys.exit(not isinstance(result, list))
