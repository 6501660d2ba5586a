"""Exits 1 if a query of repeated "UPDATE; FLUSH; INSERT ... SELECT" takes over 3 times as long as its statements one by one.

--control sends the statements one by one in both runs.
"""
from operator_support import *

STATEMENTS = [statement for step in range(30) for statement in (
    f"UPDATE stock SET amount = amount + 1 WHERE id % 10 = {step % 10}", "FLUSH", "INSERT INTO history SELECT sum(amount) FROM stock")]


def measure_seconds(connection, queries):
    start = time.time()
    for query in queries:
        connection.execute(query)
    return round(time.time() - start, 1)


def has_bug():
    with Cluster("quadratic_speculation", 17680, workers=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE stock (id int PRIMARY KEY, amount int); CREATE TABLE history (total bigint)")
        connection.execute("INSERT INTO stock SELECT n, n FROM generate_series(1, 20000) AS n")
        separate_seconds = measure_seconds(connection, STATEMENTS)
        script_seconds = measure_seconds(connection, STATEMENTS if IS_CONTROL else [";".join(STATEMENTS)])
        print(f"{separate_seconds=} {script_seconds=}")
        return script_seconds > 3 * separate_seconds


run_main(has_bug)
