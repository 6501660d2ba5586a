# WRONG-92: a source column that was dropped and added again kept its old values

An independent tester found it with a real connector.

**Symptom.** The source drops a column and adds one of the same name and another type, with no change of a row in between. Its earlier rows are NULL there, and
the table kept their old values.

**Cause.** `MemberHistory` compared the names of fields, and no event lacks this one.

**Fix.** It stores the `TypeFamily` of each field, and stops when that changes. Comparing exact types would stop at `integer` to `bigint`, and whenever the connector
gets another handling mode; both keep the values.

**Limit.** With a type of the same family, the topic is that of an ordinary widening, or has no trace of the change.

**Test.** `test_source_column_that_is_added_again_stops_the_table` in `tests/kafka/test_decoding.py`.
