# WRONG-90: an upsert key in two partitions kept its older row

**Symptom.** After partitions are added to a topic, producers send some keys to another partition. A table with `envelope = 'upsert'`
that was behind, or was created later, could read a key's new record before its old one, and kept the old row without an error.

**Cause.** The readers copy partitions independently, and the table stored neither the partition nor the time of a row.

**Fix.** `UpsertMerger` keeps a state row with the partition and the highest timestamp of each key. A record of the same partition is
always applied, and one of another partition only if its timestamp is higher. Equal timestamps with different rows stop the partition
with `UNKNOWN_ORDER`. The log decides, so the partitions keep their independent readers. Backups have the state rows.

A tombstone leaves its state row, because the older record can still come. `TombstoneExpiry` notes the topic's end offsets, and once every
partition is stored up to them, the writes remove the tombstones from 5 minutes before that time.

**Rejected.**

- Stopping when the partition count rises misses a table that is created afterwards, which is the common case.
- Checking each key against Kafka's default partitioner would stop the topics of other partitioners.
- The [merge of Debezium's events](../debezium-merge.md) needs a single reader, and has several state rows per key.
- Reading the partitions in the order of their timestamps needs no state, but a crash between the writes of two partitions reorders them.
- Omitting the state while the topic has one partition would keep the cost of such tables. But a reader learns of added partitions seconds
  late, and a row without a timestamp cannot be ordered.

**Cost.** An upsert logs up to four rows instead of two.

**Limits.** A producer whose timestamps do not follow the order of its changes misleads the table. Rows of earlier releases have no timestamp.

**Tests.** `test_upsert_key_in_an_added_partition_has_its_latest_row` in `tests/kafka/test_decoding.py`, `tests/kafka/test_upsert_order.py`
and `UpsertMergerTest`. No test waits the 7 minutes for `TombstoneExpiry`.
