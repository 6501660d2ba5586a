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

An independent tester of the fix found two holes in its exemptions. The repeat of a longer retention counted as a shorter one, so
a shorter one is now exempt only if every earlier change has a witness. And a `DROP` in a block was not exempt.

**Changes without a log server.** `DROP` of a relation, a shorter retention, `RESET`, `drain` and `rebalance` do not wait for a log server that
is down, because they are the remedies for a lost or full log. The workers and the frontends save their position instead.
A restarted coordinator waits up to 5 s for those nodes, so that it stops before the log server follows a wrong copy.
At first it waited only if the log server had restarted too; an independent tester showed that a paused one also misses changes.
Heartbeats still carry no position then: a worker that had saved that of a wrong directory would later stop the right one.
A copy can lack the last 2 s of epochs, which the views compute again.

At first the frontends saved the position only if no worker did, and the log server followed the copy once the 5 s had passed. A
worker that started later then left neither directory usable. Now a frontend that ran during the change stops the copy before it can serve a
statement, however late it starts, and the log server gets no position before a worker or frontend has registered.

**Remaining.** The copy serves if a worker or frontend that has not seen the change runs, and all that have are over 5 s late.
No fix exists that keeps the other promises. Compare two histories in which the log server is down:

1. The coordinator's disk is copied. Worker W and frontend F witness a `DROP`. The copy starts, with the log server and a new frontend.
2. The coordinator loses power at the moment of that copy, and W and F are destroyed. It starts, with the log server and a new frontend.

The running nodes have the same bytes in both, and in the second they must resume (P7). Refusing the `DROP` instead would remove the only remedy for a lost log.

**Cost.** Each write to a single log server waits for a commit of the coordinator. In one run on four busy cores, the
median of single-row inserts on one connection rose from 2.1 to 3.5 ms. A write in progress no longer finishes while the only
coordinator is down, and neither does `CREATE TABLE` or a change of roles with one coordinator and no log server.
If a worker or frontend fails together with the only coordinator and stays down, the coordinator's restart takes 5 s longer.

**Tests.** In `OlderDiskTest`, `copyThatLacksOnlyTheLastChangeIsRefusedAfterAPowerLoss`,
`writeIsAcknowledgedOnlyAfterTheCoordinatorReturns` and `catalogChangeIsAcknowledgedOnlyAfterTheLogServerReturns`. In
`reproductions/log/`: `old_log_copy_reuses_offsets.py`, `old_coordinator_copy_reuses_table_id.py`,
`longer_retention_is_acknowledged_without_witness.py`, `drop_in_block_needs_log_server.py`,
`log_copy_during_coordinator_outage.py` and `coordinator_copy_during_log_outage.py`.
For the changes without a log server: `coordinator_copy_restores_dropped_table.py`, `paused_log_server_follows_older_coordinator.py` and `OlderDiskTest.copyFromAnOutageOfTheLogIsRefusedBeforeTheLogServerFollowsIt`.

`reproductions/log/late_witness_follows_older_coordinator.py` is the expected failure for the remainder.
