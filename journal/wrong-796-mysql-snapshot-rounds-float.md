# WRONG-796: a MySQL snapshot rounded a FLOAT

A tester found it with a real connector.

**Symptom.** 52.37403 was 52.374 in the snapshot, and exact in the stream.

**Cause.** MySQL's text protocol has 6 digits, and the topic already has the rounded value.

**Fix.** `mysql.properties` sets `snapshot.fetch.size`, with which Debezium uses the binary protocol. The events of both protocols differ only in that value, so a table cannot detect the default.

**Test.** `test_mysql_values_of_a_snapshot` in `tests/debezium/test_source_values.py`.
