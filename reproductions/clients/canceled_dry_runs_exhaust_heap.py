"""Exits 1 if a client that cancels and repeats a script while the log server is paused ends the frontend.

With --control the client does not cancel.
"""
from operator_support import *

SCRIPT = ("INSERT INTO stock SELECT n, 0, rpad(n::text, 10000, 'x') FROM generate_series(1, 1000) AS n; "
          "UPDATE stock SET amount = 1; FLUSH; UPDATE stock SET amount = 2; FLUSH")


def has_bug():
    with SizedCluster("canceled_dry_runs", 21000, "frontend=256MB") as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE stock (id int PRIMARY KEY, amount int, note text)")
        connection.execute(SCRIPT)
        connection.execute("DELETE FROM stock")
        cluster.signal_node("log-0", signal.SIGSTOP)
        errors, deadline = [], time.time() + 25
        while time.time() < deadline and not connection.closed:
            timer = threading.Timer(0.5, connection.cancel)
            if not IS_CONTROL:
                timer.start()
            try:
                connection.execute(SCRIPT)
            except psycopg.Error as error:
                errors.append(error.sqlstate)
            timer.cancel()
        cluster.signal_node("log-0", signal.SIGCONT)
        time.sleep(3)
        is_alive = cluster.find_pid("frontend-0") is not None
        print(f"{is_alive=} {errors=}", cluster.try_sql("SELECT count(*) FROM stock"))
        return not is_alive


run_main(has_bug)
