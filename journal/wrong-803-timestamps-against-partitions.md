# WRONG-803: timestamps that do not rise misorder an upsert key in two partitions

An audit of the records found this remainder of WRONG-90. It is fixed in part.

**Symptom.** A key moved to an added partition, and its new record had an earlier timestamp. The table kept the old row.

**Fix.** A partition that was added after `CREATE TABLE` stops instead of discarding such a record.

**Still open.** The table keeps the old row if it was created after the partitions were added, or reads the new record first. Stopping at every key in a second partition was rejected: a new table on a topic that
once grew would stop at most keys. Stopping whenever timestamps contradict the partition numbers fails too, because growth from 3 to 4 partitions moves keys to lower ones.

**Tests.** `test_earlier_timestamp_in_an_added_partition_stops_the_table` in `tests/kafka/test_upsert_order.py`. The open case is `test_earlier_timestamp_in_a_topic_that_has_grown`.
