# WRONG-6: a batch that failed halfway left rows

An independent tester of the clients found it.

**Symptom.** A multi-statement query, `executemany` or JDBC batch failed at its third row, and the first two stayed.
pgJDBC reported them as failed. `SET LOCAL termflow.write_id; INSERT` in one query only warned, so its retry was stored twice.

**Cause.** Outside `BEGIN`, every statement committed by itself.

**Fix.** `Transaction` buffers the writes of a query or pipeline, by table, and commits them at its end.
`WithheldResponses` keeps their responses until then, or until the client asks for them.

- A statement that is the only write and the last statement takes the direct path, as before.
- The log reports the row count of each statement with the commit, so a batch is one durable write without a dry run. The counts are stored
  with the write id, because the response can be lost. After an error, a binary search with dry runs finds the failing statement.
- `RETURNING` and queries need a dry run, whose result the commit checks. After a conflict the statements run again, up to 200 times,
  as long as the client has seen nothing.
- A write id belongs to one statement; see [LOSS-28](loss-28-write-after-repeat.md).

**Rejected.** Running each batch as a block would have refused schema scripts and batches on two tables, made a batch of
updates quadratic, and returned `40001` to programs that never saw it.

**Definitions** are now staged; see [staged definitions](../staged-definitions.md). The rest of this section describes the earlier, partial fix, of which only
the check before a `FLUSH` remains.

**Definitions and `FLUSH`.** Drops, renames of relations, new materialized views and `FLUSH` commit the earlier writes, because no commit spans two logs or
the catalog. A failing write after them left those rows, which pgJDBC reported as failed, with an SQLSTATE that means "not applied".

- `Speculation` first skips such statements, and buffers the later writes. If one fails, nothing has been stored or defined. Otherwise `WithheldResponses` discards
  the writes, and replays the batch with its commits in their original order.
  It covers only writes without a query or a session function; see [HANG-48](hang-48-quadratic-speculation.md) and [PROMISE-43](promise-43-speculation-reads-old-comment.md).
- Every error after an early commit is `40003`, until the next `COMMIT`.
- A query no longer commits a write with a new write id. That commit had let other clients increment a counter before `INSERT ... SELECT` read it: 100 queries stored 53 distinct values.

Running the skipped statements after one final commit was rejected. A subscriber would miss the state at each `FLUSH`, and a new view would fail on the rows that follow its creation.

**Limit.** `FLUSH` waits until the views contain the earlier writes, and other clients read those views, so its rows cannot be taken back. If a later
statement that needs its result fails, the rows stay, and the error is `40003`. The same holds for a batch above the size limit of a transaction, a second write id,
and a fault between the commits of two tables. pgJDBC marks every entry since its last `Sync` as failed, whatever the error.

**Cost.** A pipeline's writes are invisible until its `Sync`. A pipeline that reads a result before its `Sync` can get `40001`.
A query that follows an `UPDATE` of its table in the same batch is a dry run on the log leader. The statements before a definition or `FLUSH` that is not the last of its
batch run twice, as do the writes that directly follow it.

**Tests.** In `reproductions/clients/`: `failed_batch_leaves_rows.py`, `failed_query_keeps_write_before_ddl.py`, `random_batches_match_postgres.py`, and
`failed_query_keeps_write_before_view_read.py`, which requires `40003` and exactly the flushed row; `TransactionTest`;
`JdbcClientTest`. Two tests of the latter asserted that the statements before a failure commit. They now assert that exactly the rows which
pgJDBC reports as applied are stored. The audit's `PipelineCheck` allowed a prefix of a pipeline, and now requires all of it or none.
