# PROMISE-884: a move that does not fit stops the writes of its target group

**Found by** a tester. Open.

**Symptom.** `remove-log-group` or `add-log-group` moves a partition that is larger than the target's free space. The copy fills the target's disks down to their reserve, and
is retried indefinitely, also after the command has been canceled. Writes to the tables that the target already stores fail with `53100` meanwhile. P7 says that excess work is
refused or delayed at its causer's cost. The disks also count as short, which lets retention remove the input of suspended views and the backlog of sinks.

**Cause**, read from the source. `PartitionBalancer` does not compare a partition's size with the target's free space. `PartitionCopier` uses the limit of statements
(`DiskSpace.Use.STATEMENT`), and `PartitionMover` keeps the partial copy between its attempts, so the copy also takes all space that is freed later.

**Test.** `reproductions/operations/oversized_move_blocks_writes_of_target.py`.
