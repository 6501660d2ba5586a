# WRONG-22: a producer's writes out of order, and one backup instant per group

## Symptom

A review of the project's own records found both. A producer that left a slow log group could have a write in an epoch
without the one before it. With several groups, a backup could have a write without one that was acknowledged before it
began. `ProducerMoveTest` reproduces both in the simulator.

## Cause

Views read partitions independently, and nothing related a producer's two partitions. Each group answered the backup's query at its own time.

## Fix

- Producers no longer leave a slow group. Waiting for the views would not be enough: a view created later replays both partitions at
  its own pace.
- They still move after a change of the number of partitions, but only once every view has committed their latest write. The first
  epoch of a new view on such a table is not cut short, so it has the writes before all earlier moves. The table remembers
  a change that was reverted. Every table of an earlier release with several partitions counts as such a table.
- A follower serves reads for 800 ms after it is cut off, so a view that was created right after a move could still miss the earlier
  write. A move therefore first waits until every follower has that write, or until their read leases have expired (`FollowerProgress`).
- A backup pauses the groups' entries, and queries until two consecutive results agree. Positions only advance, so all groups had
  them at one instant; the pause is only for progress, and ends by itself after 1.5 s.

## Cost

A slow group delays its producers again; [moving-producers.md](../moving-producers.md) has the measurement that led to the moves. After a
change of partitions, one write per producer waits for an epoch, or for 800 ms while a follower is down. `producerLeavesASlowGroupAndReturnsAfterItRecovers` tested the removed behavior.
Its checks of write ids now follow a move to an added partition.

## Tests

In `ProducerMoveTest`: `producerStaysInASlowGroup`, `producerMovesToAnAddedPartitionOnceTheViewsHaveItsWrites` and `snapshotHasOneInstantInAllGroups`.
For the follower, `laggingFollowerServesNoEndBeforeAMovedProducersWrite` and `reproductions/history/new_view_reads_lagging_follower.py`. For upgrades,
`reproductions/operations/second_release_producer_move_is_misordered.py`.
