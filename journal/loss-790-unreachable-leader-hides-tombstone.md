# LOSS-790: an unreachable leader hid a compacted tombstone

A tester found it with two brokers. An audit of the records found the same loss within 5 s of a fetch.

**Symptom.** One leader was unreachable for longer than `delete.retention.ms`. The reader stayed `RUNNING`, and the table kept a deleted row.

**Cause.** The consumer keeps its last lag of 0, and other brokers answered the metadata requests, so the reader counted as caught up. Any gap within 5 s of that was trusted.

**Fix.** Only the leader's end offset advances that time, also for the timeouts of Debezium's checks. The 5 s are gone: the leader's batches
[show](kafka-evidence.md) whether a gap is of transactions. A silent leader makes the reader `FAILING`.

**Test.** `test_tombstone_expires_while_the_leader_is_unreachable` in `tests/kafka/test_broker_faults.py`.
