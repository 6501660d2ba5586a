# WRONG-970: overlapping attempts of a migration with a write id leave its column NULL

**Found by** a tester. Open.

**Symptom.** Several attempts of `ADD wide; UPDATE t SET wide = n + 1, version = version + 1; DROP n; RENAME wide TO n` with one write id overlap. One succeeds, and `n` is NULL in every row.
The values remain only in columns named `"n (dropped)"` and `"n (dropped 2)"`. With one assignment, the attempts add up to one execution.

**Cause**, read from the source. The `UPDATE` is a late write, so the definitions are published before any table stores the id. An attempt that starts in between finds no record, and publishes them again.
Only its `UPDATE` is then found to be a repeat. A fault between the publication and the write leaves the same state for a retry; that was not tested.

**Test.** `tests/transactions/test_concurrent_migrations.py`.
