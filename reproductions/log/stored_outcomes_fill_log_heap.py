"""Exits 1 if a log server's heap grows with the statements of each producer's latest batch. With --control there is one producer."""
import asyncio
import asyncpg
from operator_support import *

PRODUCER_COUNT, STATEMENT_COUNT = 20, 500


async def commit_batches(cluster):
    connection = await asyncpg.connect(host="127.0.0.1", port=cluster.port, user="termflow", database="termflow", ssl=False)
    for index in range(PRODUCER_COUNT):
        await connection.execute(f"SET termflow.write_id = 'loader-{0 if IS_CONTROL else index}:{index}'")
        await connection.executemany("INSERT INTO events VALUES " + ", ".join(["($1)"] * 128), [(index,)] * STATEMENT_COUNT)


def has_bug():
    with Cluster("stored_outcomes", 7600, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE events (id int)")
        asyncio.run(commit_batches(cluster))
        lines = read_class_histogram(cluster.find_pid("log-0")).splitlines()
        outcome_count = sum(int(line.split()[1]) for line in lines if line.endswith("$StatementOutcome"))
        print(f"{outcome_count} outcomes are on the heap")
        return outcome_count > 2 * STATEMENT_COUNT


run_main(has_bug)
