# WRONG-983: the first event after an upgrade can narrow a type unnoticed

Found by a tester.

**Symptom.** `4c728174` has read a Debezium topic. After the upgrade and `finalize-upgrade`, the source changes a column from `double precision` to `integer`
and inserts a row. The table is `RUNNING` with the old values, and no later event stops it. An idle table is exposed for any time after the upgrade.

**Cause.** That release's position has only each field's `TypeFamily`, so the first event supplies the exact type. The topic still has the earlier type,
but `LegacyMembers.listEndOffsets` reads the last rows only for a history without members.

**Test.** `test_first_event_after_an_upgrade_has_a_narrowed_type` in `tests/debezium/test_unnoticed_type_changes.py`. With one event before the change, the table stops.
