# PROMISE-18: COPY TO and INSERT ... SELECT failed with 42P01 during CREATE OR REPLACE

**Found by** an independent tester of the catalog fixes, and by the check of all statements after [WRONG-9](wrong-9-flush-during-replacement.md).

**Cause.** Only a `SELECT` was bound again when a view that it read had disappeared.

**Fix.** `QueryExecutor` reports `STALE_CATALOG` for every statement with a query, before it has sent or written a row. `SUBSCRIBE` before its header, and
`EXPLAIN ANALYZE`, do the same. A `CREATE` whose view is replaced while it waits succeeds.

**Cost.** None.

**Tests.** In `reproductions/clients/`: `copy_fails_during_replacement.py` and `statements_during_replacements.py`.
