# WRONG-90: an upsert key in two partitions keeps its older row (open)

**Symptom.** After partitions are added to a topic, producers send some keys to another partition. A table with `envelope = 'upsert'`
that is behind, or is created later, can read a key's new record before its old one, and keeps the old row without an error.

**Cause.** The readers copy partitions independently, and the table stores neither the partition nor the time of a row.

**Options.**

- Stopping when the partition count rises misses a table that is created afterwards, which is the common case.
- Checking each key against Kafka's default partitioner would stop the topics of other partitioners.
- The [merge of Debezium's events](debezium-merge.md) orders such records by their time, and is the likely fix. It needs hidden state
  for each row and a single reader, so its cost for upsert topics must be measured first. It was not built: as it is, the merge would slow every upsert table with several partitions
  to a third. A partition and a time in each packed row of a redesigned index would cost 12 bytes.
- Reading the partitions in the order of their timestamps needs no state, but a crash between the writes of two partitions reorders them, and a producer's timestamps need not rise.

**Test.** `test_upsert_key_in_an_added_partition_has_its_latest_row` in `tests/kafka/test_decoding.py` is the expected failure.
