# LOSS-54: compacted tombstones were not reported after a failure within a partition's first poll

An independent tester of the fix of [CRASH-23](crash-23-decoded-kafka-records.md) found it. No release had it.

If the frontend failed after the first write of a split first poll, and the outage exceeded `delete.retention.ms`, the table
kept deleted rows without a `GAP`. The position's `caughtUpMillis` was set only at the poll's end, and `CompactionCheck` takes 0
for a table without rows. It is now set before the first record is decoded.

Test: `reproductions/clients/kafka_first_poll_misses_compaction_gap.py`.
