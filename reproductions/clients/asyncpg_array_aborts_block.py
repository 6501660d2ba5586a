"""The first array parameter of an asyncpg connection aborts its transaction block. --control uses no block."""
import asyncio, contextlib, sys
import asyncpg
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster

PORT = 27630


async def update_rows():
    connection = await asyncpg.connect(host="127.0.0.1", port=PORT, user="termflow", database="termflow", ssl=False)
    await connection.execute("CREATE TABLE items (id integer PRIMARY KEY, version integer)")
    await connection.execute("INSERT INTO items VALUES (1, 0), (2, 0)")
    try:
        async with contextlib.nullcontext() if IS_CONTROL else connection.transaction():
            return await connection.execute("UPDATE items SET version = 1 WHERE id = ANY($1)", [1, 2])
    except asyncpg.PostgresError as error:
        return f"ERROR {error.sqlstate} {error}"
    finally:
        await connection.close()


with exit_on_setup_failure(), Cluster("asyncpg_array_aborts_block", PORT, workers=1):
    result = asyncio.run(update_rows())
print(result)
sys.exit(int(result != "UPDATE 2"))
