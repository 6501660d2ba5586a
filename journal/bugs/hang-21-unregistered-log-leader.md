# HANG-21: a log server that had not registered led its group, and refused every client

An independent tester of the storage fixes reproduced it. The fix of [LOSS-9](loss-9-reused-log-address.md) caused it.

**Symptom.** One log server restarted while it reached its group but no coordinator, and won a later
election. Every write failed with `57P03`, although the other two members were `ALIVE`.

**Cause.** A server refuses clients until the coordinator has told it its group, but a member that has
recovered from its peers can be elected without that.

**Fix.** Such a leader tries to transfer its leadership every 0.5 s, until it succeeds or registers
(`LogReplica.scheduleRegistrationCheck`). It may still stand, because it can be the only running member
with the latest entries.

**Cost.** Writes pause for 0.5 s and a second election whenever such a member wins.

**Test.** `reproductions/log/unregistered_log_leader_blocks_writes.py`. It reads the election from the
server's log, because the leadership can be too short to appear in `termflow.nodes`.
