# PROMISE-4: schema changes broke cached statements, blocks and keyed writers

An independent tester of the clients found the first, and reproduced the other two from the project's records.

| Symptom | Cause | Fix |
|---|---|---|
| After `ADD COLUMN`, cached statements of pgJDBC and asyncpg failed for good | The drivers prepare again only if the error names PostgreSQL's routine `RevalidateCachedQuery` | The error has that field |
| An open block's next write got `40001`, and its `SELECT *` got `XX000` | Buffered rows kept the old columns | The block adopts the new definition, and its rows get the added columns' values. Positions and types never change, so its earlier statements count as preceding the change |
| Any change, even `COMMENT`, stopped the writers of a keyed table of 4 million rows for 4 to 5 s | The log leader rebuilt the index for each new definition | The index adopts the definition, and a page gets added columns when it is next used |

**Cost.** `ADD COLUMN` abandons a compaction in progress, which starts again.

**Tests.** `prepared_statement_fails_after_add_column.py`, `add_column_fails_writers.py` and `schema_change_stops_keyed_writers.py` in
`reproductions/clients/`; `KeyedTableTest.addsAColumnToRowsInMemoryAndOnDisk`.
