# LOSS-34: a reader applied Debezium key changes out of order

An independent tester of the fix of [LOSS-22](loss-22-debezium-key-change.md) found it.

**Symptom.** A reader had a backlog of key changes across partitions, or was killed during one. Rows were lost, or got the omitted value of another row.

**Cause.** A deletion whose creation is already stored waits until its timeout, and later changes wait behind it. The reader then releases the event with the
oldest record timestamp. Among those of one millisecond, it chose any. It also released an old event whose counterpart had just become the first record of its queue.

**Fix.** All queues are examined again after an event begins to wait. The position in the source database breaks the tie. The order still relies on the producer's timestamps, which are Kafka's default.

**Test.** `reproductions/clients/debezium_key_changes_wrong_after_frontend_kill.py`.
