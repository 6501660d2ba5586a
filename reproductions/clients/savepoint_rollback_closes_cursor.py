# Expected failure: WRONG-17
"""Exits 1 if an error that ROLLBACK TO SAVEPOINT has undone closes a cursor that was opened before the savepoint."""
import asyncio, sys
import asyncpg
from harness import *
from clients_support import *

async def read_ids(port):
    connection = await asyncpg.connect(host="127.0.0.1", port=port, user="termflow", database="termflow", ssl=False)
    await connection.execute("CREATE TABLE events (id int)")
    await connection.execute("INSERT INTO events SELECT generate_series(1, 6)")
    ids = []
    try:
        async with connection.transaction():
            async for row in connection.cursor("SELECT id FROM events ORDER BY id", prefetch=2):
                with contextlib.suppress(asyncpg.DivisionByZeroError):
                    async with connection.transaction():
                        await connection.fetchval("SELECT 1 / ($1::int - $2::int)", row["id"], 0 if IS_CONTROL else 3)
                ids.append(row["id"])
    except asyncpg.PostgresError as error:
        ids.append(f"{error.sqlstate} {error}")
    await connection.close()
    return ids

with exit_on_setup_failure(), PostgresServer(17539) as postgres, Cluster("savepoint_cursor", 17530, workers=1) as cluster:
    expected, actual = asyncio.run(read_ids(postgres.port)), asyncio.run(read_ids(cluster.port))
print(f"expected={expected} actual={actual}")
sys.exit(expected != actual)
