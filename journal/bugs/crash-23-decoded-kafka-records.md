# CRASH-23: decoded Kafka records ended the frontend

An independent tester of the clients found it.

**Symptom.** One table with a backlog of 600 Avro records of 16 KB ended a frontend of 256 MB. Each record filled a `jsonb` column with 400 KB.

**Cause.** `PollLimiter` limited and reserved only the records' bytes, and a reader decoded a whole poll before it stored a row. Every format can
expand, for example in a `char(n)` column. `SharedKeyTracker` also held all decoded rows of a poll.

**Fix.** Before each record, a reader extends its reservation to the decoded size of its poll, with all partitions and rejected rows. Above 8 MiB,
or if the budget refuses, it stores its rows and continues. It waits only for its own writes, never for another reader
([HANG-51](hang-51-fetch-permit-during-decoding.md)). It does not store between the two events of a key change. `SharedKeyTracker` parses
4 MiB of rows at a time. A write inside a poll can end before a reported gap, so `PartitionWriter` keeps the errors that it cannot write yet.

**Cost.** A reader does not decode during such a write. The effect on throughput was not measured.

**Limits.** A single record is still decoded before it is reserved, and consecutive Debezium deletions, which add only their keys, are not split.
[CRASH-16](crash-16-large-kafka-batches.md) is unchanged.

**Test.** `DecodedRecordMemoryTest`: Avro arrays, CSV in 50 partitions with rejected rows, and Debezium key changes.
