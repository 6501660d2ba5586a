# LOSS-42: a Debezium update from or to a NULL key lost or kept a row

An independent tester of Kafka input found it.

**Symptom.** If the table's key was not the source's, an update to NULL kept the old row, and a row whose NULL became another row's key was lost when that row moved on.

**Cause.** A NULL in the key was treated like an omitted value, which means that the key is unchanged.

**Fix.** An update to NULL deletes the old key, and an update from NULL counts as a creation.

**Cost.** None. The row with the NULL key is still `MALFORMED`.

**Test.** `reproductions/clients/debezium_null_key_loses_or_keeps_row.py`.
