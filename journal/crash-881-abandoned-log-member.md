# CRASH-881: one directory of an abandoned log group ends both healthy members

**Found by** a tester.

**Symptom.** After `abandon-log` and a new start of the group, one member restarts with its directory from before. It is elected, and both other members stop with
`has lost committed entries`, so the log serves nothing. Their message and the runbook say to start them with empty directories, although only they have the
acknowledged writes. `docs/deployment.md` says that a member can start with any older directory.

**Cause.** That of [LOSS-880](loss-880-abandoned-log-group.md): the abandoned log ends in a higher term than the new one, so the healthy
members vote for it. `ReplicationStore` detects the conflict only afterwards, and stops the members that have the current history.

**Fix.** Each [history of a log group has an id](log-history-id.md).

**Test.** `reproductions/operations/abandoned_log_member_ends_new_group.py`.
