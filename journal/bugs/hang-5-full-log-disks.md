# HANG-5: full log disks never recovered

## Symptom

An independent tester of the log ran 20 concurrent `UPDATE`s with 600 MiB free. All three disks filled, every server left
Raft, and `DROP TABLE` freed nothing. A follower with a smaller disk stayed out for good after the table that filled it was dropped.

## Cause

A statement reserved space for its input, which an `UPDATE` does not have, and each measurement erased the reservations of
the writes in progress. Followers and page files checked nothing. Only entries freed space, and a full member received none.

## Fix

- A statement reserves what it will log, until it ends. Bases, pages and followers stop at lower thresholds, so a member
  keeps the space to stay in Raft. A statement that no majority can store fails with `53100`.
- `SpaceReclaimer` deletes rows ahead of the entries. The leader reports its floors and row files, and the coordinator the
  dropped tables. Both are committed facts, so the order does not matter, and a drop needs no leader.
- Retention needs a commit, which was impossible after another program had filled a majority's disks. A server now keeps a
  `ReserveFile`, and deletes it only when the disk is full and rows have expired. Deleting those rows without a commit was rejected:
  a server without a leader cannot know which row files the uncommitted entries refer to.

## Limits

The file costs 192 MiB of each log disk that stores 384 MiB or more. A program that goes on writing can take the released space
before the commit; then only `DROP TABLE` frees space
(`other_program_takes_released_reserve.py`, an intermittent expected failure).

Two further fixes were examined in the code, and not built:

- Deleting only expired segments without a commit. `RetentionPlanner` first commits a partition's start, so that no new view begins below it, and
  removes rows in a later round. Without that commit, a view that is created meanwhile would need rows that no member has.
- Releasing the reserve in steps. A program that goes on writing takes each step too.

## Tests

`retention_cannot_free_full_disk.py`, `updates_fill_log_disks_permanently.py`, `full_follower_never_rejoins.py`; in `KeyedRecoveryTest`, `concurrentUpdatesLeaveTheReserve`,
`fullFollowerCatchesUpAfterARemoval` and `dropFreesADiskThatIsCompletelyFull`.

`LogGroupsTest.clientThatPrecedesNewGroupsUsesThemOnlyForNewTables` read "the latest rows" right after a write, which a follower may
lack for 800 ms; it passed by the simulator's timing, which the new timer changed. It now reads up to the expected offsets.
