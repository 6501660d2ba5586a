# PROMISE-967: a migration that also updates an old column fails halfway beside writers

**Found by** a tester. Open.

**Symptom.** `ADD wide; UPDATE t SET wide = n, version = version + 1; DROP n; RENAME wide TO n` in one query often reports `40003` beside single inserts, without a fault, and leaves
the column `"n (dropped)"`. Its hint says to send one query. A copy of the table to a backup table before the `UPDATE` does the same. `4c728174` lost the concurrent values instead.

**Cause**, read from the source. The `UPDATE` is a late write, so `commitAll` publishes twice. The first publication ends the fence, and `recordMutation` then observes the table again.
The second one fences the table for the deferred drop, and finds the writes that came in between.

**Fix.** The table's observation ends after the late writes, so the deferred drop needs no fence.

**Test.** `tests/transactions/test_migrations_beside_batches.py`.
