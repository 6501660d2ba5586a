# LOSS-969: a migration loses the update of a batch that shares its fence

**Found by** a tester. Open.

**Symptom.** One query copies `t` to a new table, drops `t` and renames the copy. Another one runs `UPDATE t SET n = n + 1`, and adds and drops a scratch column, or renames a column twice.
Both succeed, and `n` has its old value. A plain `UPDATE` is kept. `4c728174` has no fence, and loses plain writes too.

**Cause**, read from the source. Both batches raise the fence to the same count, so the log accepts the second one's write after the first has compared the offsets. The publication checks only the
catalog's count, which the second batch has not raised yet. The second one's definitions cancel out, so they find no conflict.

**Test.** `tests/transactions/test_concurrent_migrations.py`.
