# PROMISE-968: a migration leaves a concurrent query on two tables applied in part

**Found by** a tester. Open.

**Symptom.** Beside a migration of `t`, `INSERT INTO history ...; INSERT INTO t ...` reports `40003` with "table "t" was renamed during the write", and only `history` has its row.
The manual says that a query waits for the migration. In `4c728174` the query succeeded, and lost its value.

**Cause**, read from the source. The log refuses the second table at its fence after the first has committed, so the batch cannot run again. `checkCommit` compares only the cached catalog, which does not show a fence.

**Test.** `tests/transactions/test_migrations_beside_batches.py`.
