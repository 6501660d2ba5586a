# WRONG-54: `INSERT ... SELECT` stored values from a discarded run of an earlier `UPDATE`

An independent tester of client histories found it.

**Symptom.** Concurrent clients each incremented a counter and, in the same query, inserted its value with a write id.
All 200 queries succeeded, but stored only 135 distinct numbers.

**Cause.** The `INSERT` computed its rows from a dry run of the `UPDATE`. Its write id, or the size limit of a transaction,
then committed the `UPDATE`. After a conflict, that commit repeated only the earlier statements, and the `INSERT` kept its rows.

**Fix.** Such a commit does not repeat anything itself. It passes the conflict to the running statement, so the batch repeats
that too (`ImplicitTransaction.runAfterRead`).

**Cost.** The query of the `INSERT` runs again after each conflict.

**Tests.** `reproductions/clients/insert_stores_value_of_repeated_update.py` for the write id, and
`TransactionTest.insertAtTheSizeLimitStoresTheValueThatItsUpdateCommitted` for the size limit.
