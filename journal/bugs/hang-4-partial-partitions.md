# HANG-4: a worker without the log, and leaders without the frontends

An independent tester of client histories found both.

**Symptom.** A view stayed `RUNNING` without a commit while one of its workers could not reach the log. All statements
blocked while the coordinator leader could not reach the frontends, and all writes while the log leader could not.

**Cause.** A task reports progress while it waits for a fetch, so that an outage of the log resets nothing. Nothing
told one broken path from such an outage. Clients accept only the leader, and no member learned that they lacked it.

**Fix.** `LogLinkMonitor` has the members of a stalled view probe the log servers. A worker that fails twice, around a
successful probe by another worker, gets no tasks until it reaches the log again. `FrontendLinkMonitor` has the
frontends probe the log servers, and `LogLeaderBalancer` ranks members by that first. The coordinator leader hands
over as in [HANG-1](hang-1-leader-without-workers.md).

**Cost.** Each frontend pings each server of a replicated log once a second. A worker that lacks one log group gets no
tasks, even of views that read only other groups.

**Tests.** `PartialPartitionTest`, and `view_stalls_when_worker_cannot_reach_log.py` and
`statements_block_when_leader_cannot_reach_frontends.py` in `reproductions/history`.
