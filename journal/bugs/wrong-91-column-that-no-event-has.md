# WRONG-91: a Debezium column that no event has was NULL

An independent tester found it with a real connector.

**Symptom.** A PostgreSQL column that is `GENERATED ... STORED` was NULL in every row, and the table ran. A misspelled column behaved the same.

**Cause.** Debezium omits such a column. `MemberHistory` stopped at a field that disappears, and not at one that never appears.

**Fix.** A table that has read the whole topic is shown as stopped while no event has a column of its `CREATE TABLE`. It reads on, so a field that the source
adds later ends the stop. Stopping at the first event would have stopped every table whose topic starts before one of its columns.

**Limit.** The manual asks to add a column to the table before the source has it, so a column from `ADD COLUMN` is exempt. Its events equal those of a column that never comes.

**The same gap after an upgrade.** Earlier releases stored no members, so their tables missed a renamed field, and accepted `ADD COLUMN` for a field that they had ignored.
`LegacyMembers` reads the last stored row of each partition from the topic, and assumes that each of its members has had values.

**Tests.** `test_column_that_no_event_has_stops_the_table` in `tests/kafka/test_decoding.py`; `tests/upgrades/test_earlier_state.py`.
