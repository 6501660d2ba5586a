# LOSS-984: a tombstone that expires in an unread partition is not reported

Found by a tester.

**Symptom.** While the frontend is down for longer than `delete.retention.ms`, a compacted topic gets a partition. A key that has moved there is deleted, and compaction
removes the tombstone. The table keeps the row and is `RUNNING`. With the tombstone in a partition that it has read before, it stops with a `GAP`.

**Cause.** `CompactionCheck.findGap` counts a partition as caught up at its first record, because "the table had no row that a tombstone could delete". The table has the rows of the other partitions.

**Test.** `test_tombstone_expires_in_an_unread_partition` in `tests/kafka/test_added_partitions.py`.
