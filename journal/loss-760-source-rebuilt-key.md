# LOSS-760: a source lost rows while its key was rebuilt

A tester found it.

**Symptom.** One transaction dropped the primary key, renumbered the rows and added the key. The table kept 1 of 1,000 rows.

**Cause.** The check compared only the names of the key columns, and changes that shared a key were merged.

**Fix.** The key's constraint is part of the fingerprint, and a new one takes a snapshot. See [source-continuity.md](source-continuity.md).

**Test.** `test_hidden_changes_take_a_snapshot` in `tests/sources/test_continuity.py`.

**Cost.** A snapshot per rebuilt key.
