# WRONG-972: a retry reports success for a migration whose drop is missing

**Found by** a tester. Open.

**Symptom.** The frontend is killed during `ADD wide; UPDATE t SET wide = n, version = 1; DROP n; RENAME wide TO n` with a write id. The retry succeeds, but the table keeps
the column `"n (dropped)"` before its other columns, so `SELECT *` and positional inserts use the wrong ones. `4c728174` publishes such a query in one step.

**Cause**, read from the source. The `UPDATE` is a late write. `commitAll` stores it as final, with the digest of all definitions, before the second publication applies the drops.

**Test.** `tests/write_ids/test_retry_after_frontend_failure.py`.
