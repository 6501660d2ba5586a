# One state machine for a single and a replicated log

## Problem

The log needs one sync for many statements and partitions, retention per table, and replication,
without two implementations of write ids, atomicity and recovery.

## Options

These were compared on paper; only the third was built.

1. **Sync each partition's segment.** Bytes are written once, but a group needs one sync per
   partition, and Raft would need a second write path.
2. **One file sequence shared by all tables.** Bytes are written once with one sync, but a table with
   unlimited retention pins every file, and a reader of a small table reads past the large ones.
3. **A journal of entries, and segments that are written when entries are applied.** Every byte is
   written twice (64 MB/s becomes 128 MB/s at 2 million rows/s). The journal implements
   `ConsensusGroup`, so Raft replaces it and nothing else changes.

Large statements have since moved to [row files](rows-beside-raft.md), which are written once.

## Consequences of option 3

- A snapshot is offsets and write ids, plus a sync of the last segments. A restart reads at most the
  journal since the snapshot and one segment per partition.
- Segments are never cut back to the snapshot. They hold only committed rows, so an append skips what
  is already stored. That one rule covers replay, copying from a peer with other block boundaries,
  and retention that ran ahead of the snapshot.
- Only the leader executes statements on a table with a primary key, and entries carry the resulting
  rows. Followers hold no rows in memory, and no expression is part of the disk format.
- A journal frame is written only after the previous one is synced, so a damaged frame with a
  successor is corruption. An idle server appends an empty frame to give its last frame a successor.

## What went wrong

- Probes for a silent server were first enabled only with replicas. The simulator showed that a single
  server's power loss then costs a writer its whole 30 s timeout, and fails the write.
- After an unanswered attempt, a later error is not final: the first attempt may still arrive. Reporting
  `40003` in that case turned plain unique violations into unknown outcomes after every restart. The
  refusal of a generated id is now an entry, which makes it final.
- `supplyAsync(..., mainLoop).thenCompose(action)` runs `action` on the *calling* thread if the first
  stage has already completed. The single-threaded simulator cannot show this; a load run stopped
  with a `ConcurrentModificationException`. The hop is now explicit, and one test uses real threads.
