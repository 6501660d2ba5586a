# WRONG-982: a deletion with a narrowed type does not stop its table

Found by a tester.

**Symptom.** The source changes a column from `double precision` to `integer`, and deletes a row. That event's schema has the new type. The table applies it,
and is `RUNNING` with 2.6 in a row for which the source has 3. It stops only at the next insert or update.

**Cause.** `DebeziumDecoder` passes only the schema of `after` to `MemberHistory`, and only if the event has such a row.

**Test.** `test_deletion_shows_a_narrowed_type` in `tests/debezium/test_unnoticed_type_changes.py`.
