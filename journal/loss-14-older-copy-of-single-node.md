# LOSS-14: a single coordinator or log server accepted an older copy

An independent tester of the log reproduced both.

**Symptom.** After a failure of all nodes, an older coordinator reused a table's id, and the new table showed
the lost one's rows. An older log server lacked a `COPY` that had been acknowledged while the coordinator was down.

**Cause.** Each told the other its position without waiting, and the other stored it later. An idle log
server's position did not advance, so a copy of any age matched it.

**Fix.** A write is acknowledged only after the coordinator has committed the log's position, and a catalog change
only after a log server has synced the coordinator's (`CatalogWitnesses`). Without the other node, the statement
waits, and fails with `40003` after 30 s.

**Failed attempt.** At first each gave up on the other after 1 or 2 s, and the log server dated its copies with an entry
per second. A copy from the outage itself still lost the writes of that outage.

**Second failed attempt.** `DROP`, a shorter retention, `RESET`, `drain` and `rebalance` did not wait for a log server, because they are the
remedies for a lost or full log. Workers and frontends saved their position instead, and a restarted coordinator waited 5 s for those.
Testers found five holes in that exemption, and the last had no patch: a copy served whenever its witnesses were over 5 s late. This file
argued that refusing the `DROP` would remove the only remedy for a lost log. The remedy can be an explicit command instead.

**The rule now.** Every catalog change needs the log, and a restarted single coordinator waits for it without a timeout.

- A full log needs no exemption: `coordinator-position` has two preallocated slots (`SlotFile`), which also saves one of two syncs.
- With several log servers, any one used to confirm a restart, although it could have missed the change. Half of them now save a
  change, and a majority confirms a restart. Half, so that the tables of one lost group of two can be dropped.
- The test of [LOSS-12](loss-12-older-member-votes.md) showed that the coordinator's own machine can supply one of that majority with
  the same image. Such a server counts only once its Raft peers exclude that.
- `abandon-log` sets a flag in the leader's memory. In the replicated state, an older copy could have carried it.
- The refusal has a SQLSTATE of its own, `57P03` that the frontend does not retry, and only if no attempt of the request was proposed.

A copy can still lack the last 2 s of epochs, which the views compute again. It can also lack the log positions of that time, which the
log group's own [check for a rollback](loss-12-older-member-votes.md) replaces. `test_machine_rollback.py` once failed for that reason, and it looked like a loss:
it killed all nodes 1 s after an `INSERT`, and required the coordinator to stop, which needs the periodic save of 2 s to fall into that second.
It now covers both orders of the save and the failure, and waits for the stored state instead of a duration.

**Cost.** Each write to a single log server waits for a commit of the coordinator. In one run on four busy cores, the
median of single-row inserts on one connection rose from 2.1 to 3.5 ms. A write in progress no longer finishes while the only
coordinator is down, and neither does `CREATE TABLE` or a change of roles with one coordinator and no log server.
No view is readable between a restart of the only coordinator and the return of the log.

**Tests.** In `OlderDiskTest`, `copyThatLacksOnlyTheLastChangeIsRefusedAfterAPowerLoss`,
`writeIsAcknowledgedOnlyAfterTheCoordinatorReturns` and `catalogChangeIsAcknowledgedOnlyAfterTheLogServerReturns`. In
`reproductions/log/`: `old_log_copy_reuses_offsets.py`, `old_coordinator_copy_reuses_table_id.py`,
`longer_retention_is_acknowledged_without_witness.py`, `drop_in_block_needs_log_server.py`,
`log_copy_during_coordinator_outage.py` and `coordinator_copy_during_log_outage.py`.
For the rule without exemptions: `coordinator_copy_restores_dropped_table.py`, `tests/durability/test_lost_log.py`, and in `OlderDiskTest`
`olderCopyNeverAnswers`, `dropNeedsHalfOfTheLogServersUnlessTheLogIsAbandoned` and `fullLogDiskStillWitnessesADrop`.

**Open.** A copy of the coordinator and the log servers from one time equals a stopped cluster, so no check of theirs can refuse it. No fix was attempted for the other two cases, and they have no test:
a copy that lacks only the changes after `abandon-log`, and an empty coordinator that answers a restarted frontend until another node stops it. The second could refuse a cluster's
first frontend until a majority of the log servers has registered.
