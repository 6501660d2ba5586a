# WRONG-764: a view showed half of a migration under a synchronous standby

A tester found it.

**Symptom.** A transaction rewrote one table and updated another. The view stayed at the old rows of the first and the new rows of the second.

**Cause.** PostgreSQL sends a transaction before it waits for its standby, and its catalog shows it only afterwards.

**Fix.** A commit waits until `pg_current_snapshot()` contains the decoded transactions. See [source-continuity.md](source-continuity.md).

**Test.** `test_migration_that_waits_for_a_standby` and `test_source_as_synchronous_standby` in `tests/sources/test_continuity.py`.

**Cost.** One query per commit, and the standby's delay.
