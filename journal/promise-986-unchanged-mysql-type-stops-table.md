# PROMISE-986: a new MySQL snapshot stops a table whose types have not changed

Found by a tester.

**Symptom.** A source table with a `CHAR` or `REAL` column is created while the connector streams. At the next snapshot, the table stops with "the source has changed the type" from `CHAR` to
`CHAR of length 1`, or from `REAL` to `DOUBLE`. The remedy asks for another snapshot and for `allow_missing_values`, which disables the other checks too. An `ENUM` label with a trailing space does the same.

**Cause.** Debezium derives the first schema from the statement's text, and that of a snapshot from `SHOW CREATE TABLE`. `FieldType.getSourceLimit` takes the missing length for an unlimited one.
Debezium encodes `REAL` as a float, and `canConvert` accepts a double after that only in a `real` column.

**Fix.** A `CHAR` or `BINARY` without a length has length 1, and MySQL's `REAL` can become a double. The `ENUM` label with a trailing space still stops the table.

**Test.** `test_snapshot_of_a_table_from_the_binlog` in `tests/debezium/test_mysql_type_changes.py`.
