"""A cursor on a table with a primary key omits the rows that its block updates after it was opened.

It needs an earlier INSERT in the block, and a result beyond the buffered 64 MiB. --control omits that INSERT.
"""
import asyncio, sys
import asyncpg
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster

PORT, ROW_COUNT = 27620, 90_000


async def find_missing_ids():
    connection = await asyncpg.connect(host="127.0.0.1", port=PORT, user="termflow", database="termflow", ssl=False)
    await connection.execute("CREATE TABLE items (id integer PRIMARY KEY, version integer, payload text)")
    for first_id in range(1, ROW_COUNT, 10_000):
        await connection.execute(f"INSERT INTO items SELECT id, 0, repeat(md5(id::text), 32) FROM generate_series({first_id}, {first_id + 9999}) id")
    async with connection.transaction():
        if not IS_CONTROL:
            await connection.execute("INSERT INTO items VALUES (0, 0, '')")
        cursor = await connection.cursor("SELECT * FROM items")
        rows = await cursor.fetch(1)
        await connection.executemany("UPDATE items SET version = 1 WHERE id = $1", [(key,) for key in range(1000, ROW_COUNT + 1, 1000)])
        while fetched := await cursor.fetch(10_000):
            rows += fetched
    await connection.close()
    return sorted(set(range(1, ROW_COUNT + 1)) - {row["id"] for row in rows})


with exit_on_setup_failure(), Cluster("cursor_omits_updated_rows", PORT, workers=1):
    missing_ids = asyncio.run(find_missing_ids())
print(f"the cursor omitted {len(missing_ids)} rows: {missing_ids[:5]}")
sys.exit(int(bool(missing_ids)))
