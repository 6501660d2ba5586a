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

## Limits

If another program fills the disks of a majority completely, only `DROP TABLE` frees space, because retention needs a commit
(`retention_cannot_free_full_disk.py`). Deleting expired rows without one was rejected: a server without a leader cannot know which row
files the uncommitted entries refer to. A reserve file would cost every server over 64 MiB, and the other program could take that space too.

## Tests

`updates_fill_log_disks_permanently.py`, `full_follower_never_rejoins.py`; in `KeyedRecoveryTest`, `concurrentUpdatesLeaveTheReserve`,
`fullFollowerCatchesUpAfterARemoval` and `dropFreesADiskThatIsCompletelyFull`.

`LogGroupsTest.clientThatPrecedesNewGroupsUsesThemOnlyForNewTables` read "the latest rows" right after a write, which a follower may
lack for 800 ms; it passed by the simulator's timing, which the new timer changed. It now reads up to the expected offsets.
