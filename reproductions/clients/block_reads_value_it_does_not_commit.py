# Expected failure: WRONG-5
"""Exits 1 if two blocks that each increment a counter and then SELECT it both commit after reading the same value."""
import sys, threading
from harness import *
from clients_support import *

def allocate_numbers(port, numbers):
    with connect_to_port(port) as connection:
        for _ in range(100):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with connection.transaction():
                    connection.execute("UPDATE counters SET value = value + 1 WHERE name = 'invoice'")
                    number = connection.execute("SELECT value FROM counters WHERE name = 'invoice'").fetchone()[0]
                numbers.append(number)

def count_duplicates(port):
    with connect_to_port(port) as connection:
        connection.execute("CREATE TABLE counters (name text PRIMARY KEY, value int)")
        connection.execute("INSERT INTO counters VALUES ('invoice', 0)")
    numbers = []
    clients = [threading.Thread(target=allocate_numbers, args=[port, numbers]) for _ in range(1 if IS_CONTROL else 4)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    assert numbers, "no block committed"
    return len(numbers) - len(set(numbers)), len(numbers)

with exit_on_setup_failure(), PostgresServer(17499) as postgres, Cluster("block_counter", 17490, workers=1) as cluster:
    expected, actual = count_duplicates(postgres.port), count_duplicates(cluster.port)
print(f"(duplicate numbers, committed blocks): expected={expected} actual={actual}")
sys.exit(actual[0] > 0)
