# WRONG-66: a block read older rows after ROLLBACK TO

An independent tester of transactions found it.

**Symptom.** A block read a row, which another client then changed. After its own `UPDATE` the block read the new value, and after `ROLLBACK TO` the old one again.

**Cause.** A query on changed rows is a dry run on the latest rows. Without the changes, queries returned to the offsets that the first one had pinned.

**Fix.** Such a query, or a change with `RETURNING`, removes the table's pin. The next query without changes pins the latest offsets. `REPEATABLE READ` refuses both after a query.

**Test.** `TransactionTest.rollbackToSavepointDoesNotReturnToOlderRows`.
