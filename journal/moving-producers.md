# Moving a named producer between partitions

The moves away from a slow group were removed; see [WRONG-22](bugs/wrong-22-producer-order.md).

## Problem

A producer's name fixed its partition, because only that group knew its latest write id. At 10 million
events/s one slow leader held its producers, and the staleness p99 was 8.4 s.

## Options

| Option | Verdict |
|---|---|
| The home group records every id, and the rows go anywhere | Not built. Every write would still wait for the slow group, and need a commit in two |
| The coordinator assigns producers | Not built. It still needs the old group's latest id |
| The owner commits a handover, and the client carries it to the new partition | Chosen |

A handover has the latest write and a move count. It is a committed fact, so any client may present it at
any time, and a group keeps the highest count. The old owner redirects with it. A move costs one small
commit in each group. No exact design can leave a group without a majority, whose last write is unknown.

## Details that mattered

- A move cannot be undone without its target, so the target must have answered in the last 2 s.
- Groups answer a backup's query at different times. A move in between could give it a producer's latest
  write without an earlier one, so the query repeats until the move counts are stable.
- The first probes expired between two slow writes, and the producer never moved. They now repeat.
- The price is order: an epoch can contain the write after a move without the one before it.

The coordinator also spreads leaders over hosts by count. It does not choose the member with the fastest
link: in plain tests, the ranking of a group's machines changed within minutes.

## Result

`ProducerMoveTest` sends every write through two clients under random moves and faults. The run at 10
million events/s now has a p99 of 0.47 s, but its machines were faster and much else changed, so the share
of this change is unknown.
