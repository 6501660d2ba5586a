# LOSS-29: a repaired segment stayed unreadable

Found by an independent tester of the fix of [HANG-8](hang-8-corrupt-replica.md).

One bit flipped on each of three replicas in turn, and each was repaired before the next. `SELECT` then failed with `XX001`,
although every row was intact on all three disks.

A repair inserts a segment at the damaged offset, and leaves the old file for the rows before it. A read that started in the
old file went on into the damaged frame. The repair's own test damaged only a file's first frame, where the whole file is replaced.

`SegmentStore.readBlocks` now stops at the next segment's start.

Test: `reproductions/log/repaired_segment_stays_unreadable.py`.
