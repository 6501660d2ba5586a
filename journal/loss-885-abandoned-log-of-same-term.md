# LOSS-885: a member with an abandoned log of the same term diverges silently

**Found by** a tester.

**Symptom.** After `abandon-log` and a new start of the group, one follower restarts with its directory from before. If both histories have the same Raft term, it becomes
`ALIVE`. At the next election it leads, and the rows that the new group has acknowledged are gone. No node stops or logs an error.

**Cause.** That of [LOSS-880](loss-880-abandoned-log-group.md). Both histories have different entries with one term and index, which Raft and
`ReplicationStore.checkEntries` take for equal. The longer, abandoned log then wins the election.

**Fix.** Each [history of a log group has an id](log-history-id.md).

**Test.** `reproductions/operations/abandoned_log_member_diverges.py`.
