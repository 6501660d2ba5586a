# WRONG-765: a snapshot removed U+FEFF from a table's first value

A tester found it.

**Symptom.** A later `DELETE` missed the row.

**Cause.** The decoder of `COPY` skips a byte order mark in line 1.

**Fix.** The snapshot is copied with a header line.

**Test.** `test_snapshot_follows_renamed_table_and_keeps_byte_order_mark` in `tests/sources/test_continuity.py`.

**Cost.** None.
