# A Kafka table continues on evidence

## The problem

Each check of the reader listed the harmful cases that it knew. Testers found five losses and two wrong answers beside those lists. The reader trusted
three things that prove nothing: the consumer's cached lag, a leader epoch, and a topic's current `cleanup.policy`.

## The design

| Question | Evidence | Class |
|---|---|---|
| Does the broker still have what the table has read? | The last record's offset, timestamp and checksum, read again after each seek and each new connection | `PositionCheck` |
| Up to what time does the table have every record? | The leader's end offset, requested once a second | `EndOffsetMonitor` |
| Is an offset without a record a loss? | The leader's batches at that offset | `LeaderClient` |
| Is this still the same topic? | The id that the partition's leader reports | `LeaderClient` |
| Did a source column keep its values? | Its exact types, ordered by source position; only listed widenings pass | `FieldHistory`, `FieldType` |
| Is NULL a real NULL? | A source type for which Debezium is known to have a placeholder, the old row, or a narrow row | `NullArrayCheck` |

## Options and wrong guesses

- **A second consumer for the last record** needs a connection and an unreserved batch per partition. The reader's own consumer seeks back instead.
- **Metadata updates as the trigger** come once a second while a partition has no leader, and can come after the first fetch from a restored broker. The
  consumer's count of created connections has neither fault.
- **Telling markers from gaps with the public API** failed on paper: a fetch of one batch returns nothing for a marker and for a batch that the cleaner has emptied.
  `LeaderClient` therefore uses the client library's `NetworkClient`, which is not public API. A new version of the library can need changes there.
- **A lower leader epoch in a running session** does not stop the table, because a deposed leader can answer for a while. After five such responses without
  progress, a new session decides.
- **An equal source type name** was taken as proof that only the handling mode had changed. Debezium 3.7.1 sent the name `TIMESTAMPTZ` with the old encoding
  for a row from before the `ALTER`, so the change passed in two steps. Names now prove nothing by themselves.
- **The source's length of an unconstrained `numeric`** is 0 in a snapshot and 131,089 in the stream.
- **A creation of an existing row** was first reported at once. `SeededHistoryTest` showed that its truncate can be in another partition, or lost in a crash. The
  report now waits until every partition has passed the creation.

## Cost

Frontend CPU seconds for a new table to read a backlog of one partition, in the last runs of one process each. The machine was overloaded: the CPU time of the
unchanged log server varied by a factor of 4 between the plain runs, so these figures only bound the cost.

| Backlog | Before | After |
|---|---|---|
| 600,000 JSON records, in three pairs of processes | 1.36 to 1.57; 0.59 to 1.70; 0.69 to 1.63 | 1.60 to 2.25; 0.92 to 1.38; 0.86 to 2.31 |
| The same in 600 transactions, after the code is compiled | 0.60 to 1.05 | 0.72 to 0.82 |
| 30,000 Debezium events with schemas | 0.77 to 1.04 | 0.53 to 0.75 |
| The same with `column.propagate.source.type` | 0.88 to 0.99 | 0.73 to 0.87 |

The median of the plain runs was 30 to 50% higher in each pair. The transactional runs do all of that work and more, and show no such difference; the cause was not isolated.

These costs follow from the design, and were not measured separately:

- Each reader sends one request per second to each leader, and has one more connection to it.
- A new connection of the consumer fetches each partition's last batch again.
- A table without a key, and a Debezium table, fetch up to 256 KiB at each transaction marker that an earlier such fetch has not covered. That can double the traffic of a transactional topic.
- A failure of a reader changes the catalog when it starts, changes its cause and ends.
