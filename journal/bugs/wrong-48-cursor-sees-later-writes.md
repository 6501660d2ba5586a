# WRONG-48: a cursor saw writes that followed its opening

Found by an independent tester of the clients.

A block opened an asyncpg cursor, deleted the table's rows, and inserted what the cursor returned. It committed an empty table.

PostgreSQL takes a query's snapshot at Bind. A portal ran at its first Describe or Execute, and asyncpg sends neither when it opens a cursor.

`QueryProtocol` now runs a bound query before another portal, and at a Sync in a block. Running it at Bind would
refuse changed result types that a following Describe reports. An error of such a query now comes before the first fetch, as it does after a Describe.

Test: `reproductions/clients/cursor_sees_later_writes.py`.
