# LOSS-40: another Kafka table made a Debezium table lose rows

An independent tester of Kafka input found it.

**Symptom.** Two unrelated `CREATE TABLE` statements during a key shift lost 1,318 of its 4,000 rows.

**Cause.** The fix of CRASH-12 ended a session whose fetch size had changed, which discarded its unstored history.

**Fix.** The session replaces only its consumer, and seeks to its read positions.

**Cost.** Records that wait for the other event of a key change are fetched again, and their timeout restarts.

**Test.** `reproductions/clients/debezium_other_table_restarts_reader.py`.
