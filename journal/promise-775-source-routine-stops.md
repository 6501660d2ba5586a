# PROMISE-775: VACUUM FULL and failovers needed an operator

A tester found it.

**Symptom.** `VACUUM FULL` stopped a table that had a column from `ADD COLUMN ... DEFAULT`, and every new timeline stopped the source.

**Cause.** The rewrite changes that column's row, like `ALTER ... USING`. The timeline's history was not read.

**Fix.** A doubtful rewrite takes a snapshot. On a timeline that has every replicated transaction, the source continues with its slot, or creates one and takes snapshots. See [source-continuity.md](source-continuity.md).

**Test.** `test_maintenance_needs_no_snapshot` and `test_failover_to_current_standby` in `tests/sources/test_continuity.py`.

**Cost.** None.
