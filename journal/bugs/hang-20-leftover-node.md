# HANG-20: one leftover node kept replicated coordinators leaderless

An independent tester of the storage fixes reproduced it. The fix of [LOSS-12](loss-12-older-member-votes.md) caused it.

**Symptom.** A cluster was emptied, except for one worker. The three new coordinators never elected a
leader, also after that worker had stopped, and did not name it.

**Cause.** A coordinator kept the latest entry that any node had reported, and voted for no log without it.
The check that refuses such a node needs a leader.

**Fix.** Only the reports of log servers restrict votes. Any other node is
[refused when it registers](wrong-27-directory-of-previous-cluster.md). A log server's report replaces its previous one, and a
recovering coordinator logs it with the server's id.

A leftover log server looks like one that proves the loss of the coordinators' entries. Coordinators that are all empty
now wait only while most connected log servers and workers have seen an entry (`WitnessReports`): then they are the ones with the wrong
directories. A coordinator that has its peers' statuses follows their leader despite any report.

The leftover server also blocked its own new log group, even after it was emptied, because the other members still required its
last entry. A peer's newer status now lowers that bound.

**Cost.** An entry that only a worker or frontend has seen no longer delays an election. If the coordinators
have lost it, that node stops instead.

**Tests.** `VoteGuardTest`, and in `reproductions/log/`: `leftover_node_blocks_new_coordinators.py`,
`leftover_log_server_blocks_new_coordinators.py` and `leftover_log_member_enters_new_group.py`.
