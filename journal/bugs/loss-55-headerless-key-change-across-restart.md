# LOSS-55: a key change without headers loses its row at a reader's restart

An independent tester of Kafka input found it.

**Symptom.** In one partition without headers, the reader restarts after it has stored a key change's deletion. If the creation omits a
large value, it is reported as `MALFORMED`, and the table has the row under neither key.

**Cause.** `ReaderSession.latestDeletions` is only in the session's memory.

**What remains.** No fix was tried. The position would have to store the deletion's key and log offset. Keep Debezium's headers, or set `REPLICA IDENTITY FULL`.

**Test.** `reproductions/clients/debezium_key_change_without_headers_across_restart.py`, an expected failure.

**Closed** by the [merge in the log](../debezium-merge.md), which replaced the mechanism above. The deleted row is stored with the table's rows.
