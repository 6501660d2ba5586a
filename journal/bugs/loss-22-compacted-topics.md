# LOSS-22: compaction removed records without a report

Found in the project's own documents, which admitted it.

## How it showed

While the reader was down, compaction removed a record and a tombstone. An append-only table lacked the row, a table with
a primary key kept the deleted one, and `termflow.kafka_errors` was empty.

## Cause

The reader accepted any offset without a record, because transaction markers and aborted records look the same.

## Fix

`CompactionCheck` asks for the topic's settings when it sees such offsets, and reports them as `GAP` if the topic is
compacted. A table with a primary key needs only the tombstones. Those stay for `delete.retention.ms`, so it is reported
only if the position was last at the partition's end longer ago than that.

## Limits

The consumer's interface hides markers, so a compacted topic with transactions can be reported although nothing is
missing. A single offset directly after a record of the last 5 s is taken for a marker.

## Tests

`MissingRecordsTest.compactedRecordsAndTombstonesAreReported`.
