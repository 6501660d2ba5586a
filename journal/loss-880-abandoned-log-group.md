# LOSS-880: the directories of an abandoned log group replace its successor

**Found by** a tester.

**Symptom.** A replicated log group is lost. The operator runs `abandon-log`, drops the tables, and starts the servers with empty directories. The new group
acknowledges writes. If the servers later start with the directories that were lost, as when their volumes are attached again, they become `ALIVE` without a
warning. The new tables are empty and accept writes at offsets that their views have already read. A single log server refuses its earlier directory.

**Cause.** The new group keeps the cluster id and the members, and starts again at Raft term 1. The coordinator records only the term and
index of a group's latest entry (`LogLayout.positions`), and forgets them when the group stores no partition. `VoteGuard.reachesWitnessedEntry` thus takes any
entry of a higher term in the abandoned history for a successor of the new one. Nothing identifies a group's history, or makes the new one start above the old term.

**Fix.** Each [history of a log group has an id](log-history-id.md).

**Test.** `reproductions/operations/abandoned_log_group_replaces_new_group.py`. [CRASH-881](crash-881-abandoned-log-member.md) has the same cause.
