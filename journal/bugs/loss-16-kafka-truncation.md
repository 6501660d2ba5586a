# LOSS-16: records were skipped after a broker lost its tail

Found by an independent tester of the clients.

## How it showed

A broker lost 50 unsynced records that the table had read, and then acknowledged 80 new ones. The table got 30 of
them. If the partition had grown past the position before the reader returned, nothing was reported.

## Cause

The position was only an offset, stored as a producer's sequence. An offset cannot show that the records below it
have changed, and a sequence cannot decrease.

## Fix

The log stores a `KafkaPosition` with each write, and the sequence only counts the writes. The position has the leader
epoch, so the consumer validates it with the broker, which names the offset at which the logs diverge. The reader
reports `TRUNCATED` and continues there. Error reports are deduplicated by offset, so they get new producers after each
truncation. Two readers can now send the same sequence with different positions, so the log compares those before it
treats a write as a repeat.

A position of an earlier release is its sequence, and gets the leader's current epoch at the first start. Before that,
`LegacyPositionCheck` reads the record before the position. Unless it has leader epoch 0 or the table has its row, the
position is reported as `UNVERIFIED`. It is not rewound, because retention or a malformed record also explain a missing row,
and a rewind would then store records twice.

## Rejected

- The epoch in the high bits of the sequence: 63 bits do not hold a realistic epoch and offset together.
- The epoch in a producer of its own: a stale reader can store a later epoch, and then lose the race for the position.
  The stored pair would hide the truncation.

## The remainder

The earlier release stored an offset and rows, but not which record gave which row, so the reader cannot always tell reused offsets from
records that it has read. It reported `UNVERIFIED` and read on, which skipped the new records. It now [stops](../kafka-stops.md) as `UNKNOWN_POSITION`, and
proposes the start of the record's leader epoch, which it finds by a binary search. `RESUME` then gives all 80 rows.

A truncation of a broker whose epochs were restored to lower numbers is found only while the partition is shorter
than the position; that was not reproduced.

## Cost

`LOG`, `BACKUP` and `COORDINATOR_STATE` have added components. A session starts with one more request to the brokers.

## Tests

`reproductions/clients/kafka_truncation_*.py`, `reproductions/operations/second_release_position_misses_truncation.py`, and
`MissingRecordsTest.recordsAndErrorsAtReusedOffsetsCountAfterEachTruncation`.
