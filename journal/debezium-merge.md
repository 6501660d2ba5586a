# Debezium events are merged by their source positions, in the log

## Problem

The reader reconstructed the source's order in its own memory, with histories of 30,000 and 256 entries, a wait of 5 s and a clock
tolerance of 60 s. Beyond each limit it guessed, and each guess became a bug: LOSS-22, -41, -48 and -55, and WRONG-45, -67 and -72.
With a real connector that was killed under concurrent transactions, 10 of 20 tables differed from their source. The main cause was that
PostgreSQL's `lsn` is not in commit order, so a repeat could not be told from a concurrent transaction.

## Design

The reader only decodes. The table's log leader merges (`io.termflow.log.merge`), and stores what it needs in the same entry as the rows.

| Question | Answer |
|---|---|
| Is this event a repeat? | It is if its `sequence`, or binlog position, is below the partition's latest change, and its source time is not later. A true repeat always reaches that change. One that does not was the history of another server, and is read again |
| Which row does it change? | The one with its record key. Among several, the one that equals `before` |
| Two rows have one key | Both are kept, and the latest is shown. A conflict that outlasts its transaction stops the table |
| A key change omits values | Its deletion has the same LSN, and keeps the row |
| What does a truncate delete? | The rows that `SourceOrder` puts before it. It compares offsets, GTIDs, source times and emission times, without a tolerance, and can answer "unknown" |

## Options

**Where the state is.**

| Option | Verdict |
|---|---|
| Hidden columns of the table | Not enough. Deleted and displaced rows need hidden rows too, and a lookup by record key needs a second index. Every stored table would need a change of its catalog entry, and a repeated position would send each view a retraction |
| Another partition of the table | Not atomic with the rows: partitions commit separately, and can be in different log groups |
| State rows in blocks of their own | Rejected on reading `Partition`: it merges small blocks only if they have the same columns, so each write would leave two blocks |
| **State rows beside the table's rows in one block** | Chosen. `MixedBatches` divides and joins such blocks, and `BlockScanner` drops the state. Compaction, replication, repair and moves need nothing else |

The price is that a host cache sees gaps in the offsets, and passes the reads of a Debezium table to the log.

**A creation that arrives before its deletion.** Letting its partition wait needs queues in the reader, and a write for each
alternation between partitions. It is stored as a hidden, incomplete row instead, and the deletion completes it. The result is then
independent of the order of arrival, and no timeout takes part.

**Finding the refused event.** A dry run before each write would double the log's work. A write fails as a whole instead, and only then
does a dry run list the problems.

**A repeated snapshot.** Deleting the rows that it omits is right after a crash, and wrong for a snapshot with a filter. Their events are the same, so the table stops until
`missing_snapshot_rows` says which it is.

**An update that omits values of an unknown row** stops its partition before the record, like any other record that cannot be applied. A hidden row would let an
incremental snapshot supply the values later, but the position would pass a record that the table lacks. With the real connector it occurred once: PostgreSQL's
`TRUNCATE` is not MVCC-safe, so a first snapshot saw an empty table, and the stream then had updates from before the truncate.

## Cost

The merge is slower than the reader that it replaced. One partition had 300,000 JSON events without schemas: 150,000 inserts and as many updates, in
scattered key order. The clusters were those of the tests, on four cores of a loaded machine, and ran alternately. The first run of each is omitted as warm-up (8 to 10 s, and 23 to 27 s).

| Version | Time | Log server's CPU time | Frontend's CPU time |
|---|---|---|---|
| `9ed61b1f` | 4.3 to 5.9 s (5 runs) | 3.7 to 5.0 s | 2.8 to 4.1 s |
| The merge, reading a key's rows at each use | 17.7 to 19.8 s (3 runs) | 16.1 to 16.5 s | 5.0 to 6.3 s |
| The merge, with the latest key's rows buffered | 16.3 and 16.8 s | 13.5 and 13.8 s | 5.7 and 6.2 s |

It was not profiled. Each row has a second entry in `KeyedRows`, so the index needs over twice the memory, and each event searches two more trees in `PendingRows`.

## Wrong guesses

- "Within a partition, offsets order a truncate." Not in a topic with several: a crash can lose the truncate and keep later events, and
  its repeat can go to their partition.
- "A conflict is final once every partition has passed the event that caused it." That event can be the older of the two, arriving late.
  `SeededHistoryTest` found this at its fifth seed. All partitions must have passed every row of the key.
- "MySQL checks constraints for each row, so a conflict there is final at once." A source table need not have the constraint. The test with the real
  connector stopped at its first swap of two codes. Only a later GTID ends a transaction now.
- "A repeated snapshot needs no test under load." There, the rows that it omitted conflicted with later rows during the ten seconds before their deletion, and
  stopped the table. Such a conflict now waits for the snapshot's check.
- An independent tester then disproved five more, with real servers:
  - "A repeat's first emission was read." Compaction can remove it and keep the repeat. A repeat that precedes a gap is applied again.
  - "A snapshot's last row is marked." Not after compaction, and not if the first table has one row. A later change ends a snapshot too.
  - "A deletion's `before` and record key are the row's." Debezium fills unknown NOT NULL columns with zeros, and under `REPLICA IDENTITY USING INDEX` that includes the key. A zero identifies a row only together with other equal values.
  - "Equal position and content mean a repeat." A compressed MySQL transaction has one position, and can make a change twice. It is new if the table has its old row.
  - "Repeats that span an upgrade can be applied again." They stopped at omitted values. They are skipped up to the highest offset that the earlier release stored.
- "Completing a waiting row is a removal and an insertion." That made it the latest row of its key, and the real latest one was then dropped
  as replaced. The first history that showed it had seed 501.
