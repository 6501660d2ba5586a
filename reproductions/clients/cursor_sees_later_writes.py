"""An asyncpg cursor returns the rows as of its first fetch, where PostgreSQL returns those as of its opening.

A block opens a cursor on a table, deletes the table's rows, and inserts the fetched rows with a new price.
The cursor returns nothing, so the block commits an empty table. --control fetches before the DELETE.
"""
import asyncio, sys
import asyncpg
from clients_support import IS_CONTROL, PostgresServer, exit_on_setup_failure
from harness import Cluster


async def rewrite_rates(port):
    connection = await asyncpg.connect(host="127.0.0.1", port=port, user="termflow", database="termflow", ssl=False)
    await connection.execute("CREATE TABLE rates (id integer PRIMARY KEY, price integer)")
    await connection.execute("INSERT INTO rates VALUES (1, 10), (2, 20), (3, 30)")
    async with connection.transaction():
        cursor = await connection.cursor("SELECT id, price * 2 FROM rates")
        rows = await cursor.fetch(1) if IS_CONTROL else []
        await connection.execute("DELETE FROM rates")
        rows += await cursor.fetch(100)
        await connection.executemany("INSERT INTO rates VALUES ($1, $2)", [tuple(row) for row in rows])
    result = [tuple(row) for row in await connection.fetch("SELECT * FROM rates ORDER BY id")]
    await connection.close()
    return result


with exit_on_setup_failure(), Cluster("cursor_sees_later_writes", 27420, workers=1), PostgresServer(27430):
    actual, expected = asyncio.run(rewrite_rates(27420)), asyncio.run(rewrite_rates(27430))
print(f"Termflow: {actual}; PostgreSQL: {expected}")
sys.exit(int(actual != expected))
