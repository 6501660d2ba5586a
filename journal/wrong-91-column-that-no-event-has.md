# WRONG-91: a Debezium column that no event has is NULL (open)

An independent tester found it with a real connector.

**Symptom.** A PostgreSQL column that is `GENERATED ... STORED` is NULL in every row, and the table runs. A misspelled column behaves the same.

**Cause.** Debezium omits such a column. `MemberHistory` stops at a field that disappears, and not at one that never appears.

**Why it is open.** The same events are right for a column that the table has before the source adds it, which is the order that the manual asks for.
Stopping once the table has caught up would stop that table too. A fix needs a way to declare that a column is not in the source yet.

**Test.** `test_column_that_no_event_has_stops_the_table` in `tests/kafka/test_decoding.py` is the expected failure.
