# LOSS-981: RESUME at an offset skips the check for a restored broker

Found by a tester.

**Symptom.** A partition is stopped at a malformed record. Its broker starts from an older copy, reaches the same leader epoch, and grows past the position.
Until the reader has reconnected, which takes seconds, the stop still says that `RESUME PARTITION 0 AT OFFSET 7` skips one record. That statement skips every new record at a reused offset, and the table is `RUNNING` without a `TRUNCATED` report.

**Cause.** `TableResumption` moves the stored position without comparing its last record, and `ReadPosition.moveTo` discards that record and the leader epoch.

**Test.** `test_broker_is_restored_while_the_partition_is_stopped` in `tests/kafka/test_restored_positions.py`. It is intermittent, because a reader that reconnects first stops as `TRUNCATED`.
