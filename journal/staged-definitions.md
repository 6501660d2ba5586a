# Staged definitions

**Problem.** `DROP TABLE t; CREATE TABLE t (n int NOT NULL); INSERT INTO t VALUES (NULL)` reported `23502`, which means "not applied", and the old rows were gone.
Outside a block, a definition took effect at once. A block staged only drops, new tables and comments, in a second transaction class, and accepted one other definition.

**Decision.** One `Transaction` holds the writes and the definitions of a query, pipeline or block. Each definition is applied to a private copy of the
coordinator's own `RelationCatalog`, so no rule exists twice. The commit sends the difference to the committed catalog as one `PublishDefinitions`.

| Question | Chosen | Rejected, by reasoning and without a prototype |
|---|---|---|
| What is sent | The final definitions. The frontend applies its changes again to each newer catalog, and reports `40001` if their effect differs | The list of changes: each kind would need its ids translated, and the coordinator a rollback |
| Conflict check | The version of each relation's last change | The catalog's version: any unrelated definition would force a retry with a download of the whole catalog |
| When a new relation exists | Under a reserved name, once a dry run, a write or a view needs it | At its statement: each open block would run views, and each rollback would need the coordinator |
| A read of a new view | Its query, expanded like a plain view, [where that is exact](staged-view-reads.md) | The running view: it cannot see uncommitted writes |
| A view that fails on its input | It catches up before the publication. With uncommitted input, its query runs on the frontend | Dropping it after the publication: the view that it replaces would be gone |
| Writes to an added column | The position is first reserved as an invisible column | Publishing before the writes: a write conflict would follow the drops. Writing without a reservation: a concurrent `ADD COLUMN` could give the position another type |
| Reserved names in use | A number is added, and the first to publish drops the others | Dropping the other relation first: two setup scripts would repeat each other without end |

**Traps.**

- The log keeps the definition of a keyed table that has the most dropped columns. A dry run with a staged `DROP COLUMN` would have removed `NOT NULL` for good,
  so the log gets such a column as nullable, not as dropped.
- The first version built new views before it stored any row of a new table. A view that a later row suspended then kept an empty result, which
  `DependentViewTest` showed. The rows that precede a view are now stored at its statement.
- `CALL termflow.drain` shared the path of definitions, and was staged by mistake until `SecuredClusterTest` failed.
- A raised rename count fences other writers, so only the publication raises it.
- `RENAME; CREATE; INSERT ... SELECT; DROP` in one query lost no concurrent write, because the read fenced the old name. With a staged rename it would. Such a read therefore
  publishes first, after a speculative run of the rest of the batch.

**Cost.** Seconds for one query, in three alternating runs on four shared cores with one worker:

| Query | `9ed61b1f` | Staged |
|---|---|---|
| A table, a view, `INSERT`, `FLUSH` and a read | 0.07, 0.07, 0.06 | 0.76 (first view of its cluster), 0.12, 0.10 |
| 500 tables | 3.17, 2.61, 1.80 | 0.53, 0.24, 0.09 |
| 100 tables with one `INSERT` each | 0.54, 0.64, 0.53 | 0.75, 0.97, 1.03 |
| 30 views | 0.67, 0.67, 0.63 | 0.76, 0.54, 0.45 |

**Changed tests.** `TransactionTest` required that a table exists after its batch had failed with `23505`, and that a refused `DROP` commits the earlier write. It now requires the opposite of both.

**Tests.** `tests/transactions/`. The comparison with PostgreSQL also found that a rename to the same name succeeded instead of failing with `42P07`.
