"""Exits 1 if a canceled query of UPDATE and FLUSH statements waits for its speculative check, which a paused log server delays.

--control does not pause the log server.
"""
from operator_support import *


def has_bug():
    with Cluster("speculation_delays_cancel", 17730, workers=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE stock (id int PRIMARY KEY, amount int)")
        connection.execute("INSERT INTO stock SELECT n, 0 FROM generate_series(1, 1000) AS n")
        script = "UPDATE stock SET amount = amount + 1; FLUSH;" * 2
        connection.execute(script)
        errors = []

        def run_script():
            try:
                connection.execute(script)
            except psycopg.Error as error:
                errors.append(error.sqlstate)

        if not IS_CONTROL:
            cluster.signal_node("log-0", signal.SIGSTOP)
        client = threading.Thread(target=run_script)
        client.start()
        client.join(2)
        connection.cancel()
        client.join(10)
        is_waiting = client.is_alive()
        cluster.signal_node("log-0", signal.SIGCONT)
        client.join()
        amounts = cluster.run_sql("SELECT DISTINCT amount FROM stock")
        print(f"{is_waiting=} {errors=} {amounts=}")
        return is_waiting or (errors, amounts) != (([], [(4,)]) if IS_CONTROL else (["57014"], [(2,)]))


run_main(has_bug)
