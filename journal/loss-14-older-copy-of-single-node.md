# LOSS-14: a single coordinator or log server accepted an older copy

An independent tester of the log reproduced both.

**Symptom.** After a failure of all nodes, an older coordinator reused a table's id, and the new table showed
the lost one's rows. An older log server lacked a `COPY` that had been acknowledged while the coordinator was down.

**Cause.** Each told the other its position without waiting, and the other stored it later. An idle log
server's position did not advance, so a copy of any age matched it.

**Fix.** A catalog change is acknowledged after the log server has synced its position, and a write after the
coordinator has committed the log's. If the coordinator does not answer in 1 s, writes that have begun
still finish. The log server therefore also appends an entry every second, which dates every copy.

**Remaining.** A copy that was made while the coordinator was unreachable, or in the 1.2 s before, is accepted
although it lacks the writes of that outage. No third node with a disk takes part in a write, so the only
remedy is to fail every write in progress when the coordinator stops. The coordinator has the same gap
for catalog changes while no log server answers, and for its last 2 s of epochs.

**Cost.** Each write to a single log server waits for a commit of the coordinator. In one run on four busy cores, the
median of single-row inserts on one connection rose from 2.1 to 3.5 ms. An idle server writes one entry per second.

**Tests.** `OlderDiskTest.copyThatLacksOnlyTheLastChangeIsRefusedAfterAPowerLoss`, and in `reproductions/log/`:
`old_log_copy_reuses_offsets.py` and `old_coordinator_copy_reuses_table_id.py`.
`log_copy_during_coordinator_outage.py` shows what remains.
