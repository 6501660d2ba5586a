# WRONG-6: a batch that failed halfway left rows

An independent tester of the clients found it.

**Symptom.** A multi-statement query, `executemany` or JDBC batch failed at its third row, and the first two stayed.
pgJDBC reported them as failed. `SET LOCAL termflow.write_id; INSERT` in one query only warned, so its retry was stored twice.

**Cause.** Outside `BEGIN`, every statement committed by itself.

**Fix.** `ImplicitTransaction` buffers the writes of a query or pipeline, by table, and commits them at its end.
`WithheldResponses` keeps their responses until then, or until the client asks for them.

- A statement that is the only write and the last statement takes the direct path, as before.
- The log reports the row count of each statement with the commit, so a batch is one durable write without a dry run. The counts are stored
  with the write id, because the response can be lost. After an error, a binary search with dry runs finds the failing statement.
- `RETURNING` and queries need a dry run, whose result the commit checks. After a conflict the statements run again, up to 200 times,
  as long as the client has seen nothing.
- A write id belongs to one statement; see [LOSS-28](loss-28-write-after-repeat.md).

**Rejected.** Running each batch as a block would have refused schema scripts and batches on two tables, made a batch of
updates quadratic, and returned `40001` to programs that never saw it.

**What remains.** Tables commit one after another, and drops, renames of relations, new materialized views and `FLUSH` commit the earlier
writes, because no commit spans two logs or the catalog. Committing after a drop could lose rows that were copied from the dropped table, and views read only committed rows.
The error of a later statement says so, and is `40003` if it would invite a retry; pgJDBC
still marks every entry since its last `Sync` as failed. A batch above the size limit of a transaction commits in parts, and any later error is `40003`.
No error can avoid pgJDBC's report, and `FLUSH` and a new view can themselves fail after the commit that they need. Reporting every
such error as `40003` would invite endless retries, each of which stores the first rows again.

**Cost.** A pipeline's writes are invisible until its `Sync`. A pipeline that reads a result before its `Sync` can get `40001`.
A query that follows an `UPDATE` of its table in the same batch is a dry run on the log leader.

**Tests.** `failed_batch_leaves_rows.py` and `random_batches_match_postgres.py` in `reproductions/clients/`; `TransactionTest`;
`JdbcClientTest`. Two tests of the latter asserted that the statements before a failure commit. They now assert that exactly the rows which
pgJDBC reports as applied are stored. The audit's `PipelineCheck` allowed a prefix of a pipeline, and now requires all of it or none.
