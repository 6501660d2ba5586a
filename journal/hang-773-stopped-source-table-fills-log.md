# HANG-773: a stopped table filled the log disk

A tester found it.

**Symptom.** A view joined it with a busy table, whose changes then filled the disk and stalled the source.

**Cause.** The view kept committing at its old offsets, so it counted as an active reader.

**Fix.** A view that a table has kept at one commit for 30 s counts as stalled.

**Test.** `test_stopped_table_does_not_fill_the_log` in `tests/sources/test_staleness.py`.

**Cost.** On a short disk, that view must be created again, like any stalled view.
