# WRONG-767: RESUME switched a source's table to another table

A tester found it.

**Symptom.** After two tables exchanged their names, the stream followed one and a snapshot the other. After a plain rename, a snapshot found no table.

**Cause.** The stream used the oid, and a snapshot the first name.

**Fix.** A table stops once its name belongs to another table. Until then, snapshots use its latest name.

**Test.** `test_table_stops_alone[table_name]` in `tests/sources/test_stops.py`, and `test_snapshot_follows_renamed_table_and_keeps_byte_order_mark`.

**Cost.** One query per commit and renamed table.
