# LOSS-60: a drop preceded the rest of its batch

**Symptom.** `DROP TABLE archive; ALTER TABLE events RENAME TO archive; BEGIN; TABLE archive; SELECT 1 / 0` reported `40003`, and the old `archive` was gone.

**Cause.** A query on a renamed table needs the committed name, which fences the writers of the old one. If the rename depended on another staged
definition, all were published, drops included. A speculative run first checks the rest of the batch, but it ends at `BEGIN`, `COPY`, a result above
1 MiB or a client's request for a result.

| Option | Verdict |
|---|---|
| Read without the fence | Silently loses concurrent writes in a rotation |
| Refuse the query | Breaks batches that `9ed61b1f` runs |
| Undo the publication after the error | Would drop the new table, with the rows that other clients have written to it |
| Rewrite each staged drop into a rename | Later changes were checked against the drop, and each kind needs its own rewrite |
| **Publish the staged catalog together with what it removes** | Chosen. `DeferredDrops` renames those relations and columns, keeps the retention, and stages the drops again |

**The same root in three more places**, which an independent tester found with concurrent writers:

- `DELETE FROM old RETURNING` and a query on a new view of the renamed table did not publish the rename, and missed 7 to 8% of the rows that the batch then dropped.
- Neither did a `FLUSH` after a drop. New views also catch up once more after a publication that renames their input.
- A row that was written after a staged `DROP COLUMN` had NULL in a `NOT NULL` column if the drop then failed, and no backup of that table could be restored.
  Filling in the default would cover only columns that have one, so such a write publishes first, and the retained column is nullable.

**Remainder: PROMISE-62.** The error is still `40003` without a fault, and the batch has changed names. A retained view that reads a retained column was planned for
a column without NULL, so only its tables are reliable.

**Tests.** `tests/transactions/test_deferred_drops.py`, `test_table_rotation.py` and `test_write_after_staged_drop.py`.
`test_read_under_the_name_of_a_dropped_table_keeps_that_table` is the expected failure of PROMISE-62.
