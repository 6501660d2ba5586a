# WRONG-92: a source column that is dropped and added again keeps its old values (open)

An independent tester found it with a real connector.

**Symptom.** The source drops a column and adds one of the same name, with no change of a row in between. Its earlier rows are NULL there, and
the table keeps their old values.

**Cause.** `MemberHistory` compares the names of fields, and no event lacks this one.

**Why it is open.** With the same type, the topic has no trace of the change. With another type the event's schema differs, but it does so for
`ALTER COLUMN ... TYPE` too, which keeps the values. Stopping at each change of a type was not built.

**Test.** `test_source_column_that_is_added_again_stops_the_table` in `tests/kafka/test_decoding.py` is the expected failure.
