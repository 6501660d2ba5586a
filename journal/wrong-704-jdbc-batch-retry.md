# WRONG-704: the retry of a pgJDBC batch stored rows twice

A tester of the clients found it.

**Symptom.** `executeBatch` of 1,000 rows with a write id in autocommit mode, twice, stored 1,745 rows.

**Cause.** pgJDBC sends a `Sync` after 255 entries, and an id ended with its pipeline.

**Fix.** The id of a pipeline with exactly 255 executions continues in the next one, if that starts with a write. The protocol has no other sign of the division.
If the guess is wrong, the next pipeline's writes are applied as usual, and only a retry that is followed by the same writes skips them.

**Rejected.** Refusing such a pipeline would break every large batch with an id.

**Test.** `TransactionTest.writeIdCoversABatchThatTheDriverDivides`.
