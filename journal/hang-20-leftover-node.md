# HANG-20: one leftover node kept replicated coordinators leaderless

An independent tester of the storage fixes reproduced it. The fix of [LOSS-12](loss-12-older-member-votes.md) caused it.

**Symptom.** A cluster was emptied, except for one worker. The three new coordinators never elected a
leader, also after that worker had stopped, and did not name it.

**Cause.** A coordinator kept the latest entry that any node had reported, and voted for no log without it.
The check that refuses such a node needs a leader.

**Fix.** Only the reports of log servers restrict votes. Any other node is
[refused when it registers](wrong-27-directory-of-previous-cluster.md). A log server's report replaces its previous one, and a
recovering coordinator logs it with the server's id.

**Remaining.** A leftover log server that is ahead still prevents the election, until it starts with an empty
directory, or stops and the coordinators restart. Coordinators cannot tell it from one that proves the loss of
their own entries. No script covers these remedies.
`reproductions/log/leftover_log_server_blocks_new_coordinators.py` is the expected failure.

**Cost.** An entry that only a worker or frontend has seen no longer delays an election. If the coordinators
have lost it, that node stops instead.

**Test.** `reproductions/log/leftover_node_blocks_new_coordinators.py`.
