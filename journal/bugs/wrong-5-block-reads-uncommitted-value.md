# WRONG-5: a block read one value of its own UPDATE and committed another

Independent testers of the clients and of the log each found it.

**Symptom.** Blocks that incremented a counter and then selected it got the same number, and all committed.

**Cause.** The query was a dry run that left no trace. `COMMIT` checked only row counts and `RETURNING`.

**Fix.** The dry run of a query also returns a digest of the rows that each earlier statement writes, and `COMMIT` fails with
`40001` unless they are the same. Checking the query's own result was rejected: a sum over the table would
conflict with every other writer, and a rollback to a savepoint would remove the check while the client keeps the value.

**Cost.** Such blocks get `40001` where PostgreSQL would make one wait. A query that does not name its keys fixes the rows of all earlier statements.

**Tests.** `reproductions/clients/block_reads_value_it_does_not_commit.py`, `reproductions/log/block_read_after_update_loses_update.py`;
`TransactionTest.commitFailsIfOwnChangesThatWereReadWouldDiffer` and `readOfOwnChangesIgnoresOtherRowsAndAddedColumns`.
