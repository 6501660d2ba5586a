# A Kafka table stops instead of guessing

## The problem

The reader could not stop. For each record or gap that it could not apply, it chose an outcome, added a row to
`termflow.kafka_errors` and read on. Three open bugs were such choices: a schema that arrived after 15 s (LOSS-38), and two
offsets of earlier releases that could not be verified (LOSS-16, LOSS-17). Their journal entries proved that no rule is right in
every case. That was true, and the conclusion was wrong: the operator knows which case it is.

## The design

A partition stops with its stored position before the cause. `ALTER TABLE ... RESUME` moves that position.

| Question | Chosen | Rejected |
|---|---|---|
| What stops? | One partition; the table shows it | The whole table. Each retry of a missing schema would let the other partitions advance by one poll, and their unread records would expire for no reason |
| Where is the stop stored? | In the catalog, as a report that the reader derives again | Only in the reader: the coordinator computes a view's error, and an invalid position loses its evidence once the partition grows. Those stops are therefore kept until RESUME |
| Who moves the position? | The statement, with the same compare-and-set write as a reader | A command in the catalog for the reader. It needs an id in every position to apply once, and cannot refuse a bad offset |
| What does RESUME without an offset do? | It passes what Kafka no longer has, and tries a record again | Skipping the record, which makes the shortest statement lose data |
| Who finds gaps and missing schemas? | `PollFilter`, before any record is converted | The decoders. `SchemaTimeout` had to block the reader's thread, and needed three rules to keep other partitions moving |

With `on_error = 'skip'`, a missing schema is the one case that still has a timeout. Skipping at once would lose a record
to a replica's lag of milliseconds, and never skipping would stop the table at each record without framing. The record's own age decides,
which needs no state: a backlog does not wait, and no partition waits for another.

## Compaction

The time at which a partition was last read to its end was only updated by a poll with records. While that caused a
report it went unnoticed. As a stop it would have hit every partition that is idle for a day and then receives a transaction, whose marker is an
offset without a record. The reader now also stores that time while idle, ten times per `delete.retention.ms`.

A table without a key treated one empty offset within 5 s of a record as a marker. That was a guess, and is gone. The consumer's
API does not show control batches, so such a table needs `allow_compaction` on a compacted topic with transactions.

## Opaque positions

The log stores a `ConnectorPosition`: a format version and bytes. Release `9ed61b1f` stored a record with 16 components
inline, and stored records have no lengths, so its layout stays in the protocol as `LegacyPosition`. The three records that held it
convert it as they are read.

## Decoding

| Guess | Now |
|---|---|
| A number's unit, from the year that it gives (WRONG-52) | A unit per column; an ambiguous definition fails, and a stored one stops |
| A field that disappears is NULL | `MemberHistory` stores where each column first appeared: the schema id, or the source's LSN or time. Only a later schema without it stops. Stopping at any schema without it would stop at every rolling deployment of producers, and at every partition that lags behind an `ADD COLUMN` |
| An added column was empty before | `ADD COLUMN` is refused for Debezium. Reading the topic again was rejected: retention makes it fail in the common case |
| A value fits its column | `DebeziumValues` refuses rounding and ambiguous encodings |

## What the tests found

- The check of an earlier release's position searched only the last million rows. The row of an idle Kafka partition can be older, so an
  intact table stopped, with a proposal that would have repeated records. It now searches all rows.
- A record at which the table stopped counted as having been ignored, so the remedy for a renamed field, `ADD COLUMN`, was refused.
- A tester with a real connector showed that both remedies for a renamed column left NULL in the earlier rows, and that a source column with
  a default did too. `field_aliases` now gives a column several names, and `MemberHistory` stops at a field that replaces another, or arrives with a default.
- The default start `'earliest'` hid a Debezium snapshot that retention had removed. Such a table starts at offset 0 again, unless its topic is only compacted.
- `RESUME; SELECT 1/0` reported an error that means "nothing has changed". It is now a commit point, like `FLUSH`.

## Cost

Frontend CPU seconds to read a backlog, in the last three of five alternating runs on a shared machine, before Debezium's merge moved to the log:

| Backlog | `9ed61b1f` | With stops and checks |
|---|---|---|
| 2,000,000 JSON records | 3.40, 2.07, 2.02 | 2.41, 1.93, 2.05 |
| 600,000 Avro records | 1.05, 1.26, 1.06 | 1.78, 1.13, 1.49 |
| 200,000 Debezium events | 1.63, 1.40, 1.43 | 1.94, 1.92, 1.77 |

## Limits

- A position of a release before `9ed61b1f` continues if retention can have removed the row of its last record. A broker that lost its tail
  during an upgrade which took longer than the table's retention looks the same.
- A table with a key trusts that no tombstone is written and removed within 5 s of its last fetch at the partition's end.
- Earlier releases did not store which members they ignored, so `ADD COLUMN` only knows those that were read since the upgrade.

## Tests

`tests/kafka/`, `DebeziumValuesTest`, and the scripts `reproductions/operations/second_release_*`.
