# LOSS-761: a source missed an unlogged bulk load

A tester found it.

**Symptom.** `SET UNLOGGED; INSERT; SET LOGGED` under `FOR ALL TABLES` added no rows.

**Cause.** A new file node was accepted unless a column had changed too.

**Fix.** A new file node takes a snapshot, unless the catalog proves that the rewrite was harmless. See [source-continuity.md](source-continuity.md).

**Test.** `test_hidden_changes_take_a_snapshot` in `tests/sources/test_continuity.py`, and `test_maintenance_needs_no_snapshot`.

**Cost.** `TRUNCATE` and `VACUUM FULL` cost a snapshot for a table that has no TOAST table and that the publication does not name.
