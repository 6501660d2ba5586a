# PROMISE-985: an upsert table stops at correct timestamps after its topic has grown twice

Found by a tester.

**Symptom.** A topic grows from 2 to 3 partitions, and then to 4, so a key moves from partition 2 to partition 0. If partition 2 lags, it stops as `UNKNOWN_ORDER` at each of the key's older records,
although Kafka's default timestamps order them. The manual names this stop, but also says that those timestamps suffice.

**Cause.** `UpsertMerger.hasMovedToAddedPartition` assumes that keys only move to a higher partition. That holds for one growth, but not for a second one.

**Test.** `test_key_returns_to_a_lower_partition` in `tests/kafka/test_added_partitions.py`.
