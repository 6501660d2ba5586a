# HANG-8: one corrupt bit stopped writes or retention

## Symptom

An independent tester of the log flipped one bit on one of three replicas. In the leader's page file or row file, it failed
every write to a keyed table with `XX001`. In a segment header, it stopped retention and the removal of dropped tables for all tables.

## Cause

The index was kept after a failed read of a page, and was loaded from the local files only. One exception ended a whole round of retention.

## Fix

- A damaged page discards the index, and the statement runs again.
- The load reads what is damaged from a follower. Passing the leadership on was not chosen: it would not end if each replica had
  damage in another table.
- A read that finds damage reports its offset to `StoreRepair`, which copies those rows from a peer. Damage in the open segment
  waits until that is closed, or for a restart.
- Retention handles each partition alone. The rows of a damaged segment expire with the first intact row after them, so this works on a
  single server too.

## Tests

`corrupt_page_blocks_keyed_writes.py`, `corrupt_replica_blocks_keyed_writes.py`, `corrupt_segment_stops_retention.py`; in
`KeyedRecoveryTest`, `loadsTheIndexAgainAfterAPageIsDamaged` and `leaderLoadsTheIndexFromAPeerIfItsCopyIsDamaged`;
`StoreRepairTest.runningReplicaCopiesTheRowsThatAReadFoundDamaged`.
