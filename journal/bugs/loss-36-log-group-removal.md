# LOSS-36: the removal of a log group lost updates of keyed tables

Found by two independent testers, of the operator's tools and of the core. `6d0b823e` has it too.

During `remove-log-group`, without any fault, 1,276 acknowledged increments left every counter at 1,272. Views on the
table were suspended, or disagreed with it.

Every table has further partitions for Kafka errors, and the removal moves those too. Two steps of a move acted on the
table's index, which belongs to partition 0, whatever partition moved:

- The seal removed the table's queue. Its statements still committed, because partition 0 was not sealed, while new ones ran on
  a second index. Both retracted the same row.
- The preload replaced the live index with one that starts at the other partition's offset. The next write failed with
  `55000` if retention had passed that offset.

`PartitionHandover` now takes both steps only for partition 0. Updates that were lost cannot be recovered; the changelog says how to make such a table agree with its views again.

Tests: `reproductions/operations/log_group_removal_loses_updates.py`, `PartitionHandoverTest.preloadOfAnotherPartitionKeepsTheIndex`.
