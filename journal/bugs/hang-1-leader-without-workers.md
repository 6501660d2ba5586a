# HANG-1: a partition at the coordinator leader stopped and reset every view

An independent tester of client histories found it.

**Symptom.** A leader that reached its followers but no worker stayed the leader, and nothing committed. After 8 s it
declared all workers dead. Two coordinators that were cut off from all other nodes reset every view too.

**Cause.** A Raft majority counted as proof that the leader was not the node that was cut off.

**Fix.** `LeaderReachability` has the leader and its followers probe a few late nodes. If a follower does better, both
probe all nodes, and the leader hands over only if the follower reaches strictly more. That rules out a cycle of
elections. A probe needs only an accepted connection, which the kernel grants however busy the process is.

A firewall that dropped only the connections that workers open to the leader passed those probes, and stopped all views.
A node that stays late now also probes the coordinators. It has no session, so `ProbeRelay` asks it on the connection on
which it looks for the leader. Before a handover, all nodes are asked. Asking at the first probe already was rejected: it adds
traffic to a host that loses packets, and `HostFailureTest` then exceeded its limit.

A firewall that blocked the followers' connections too left the leader no session on which to ask them. It now asks late followers
on connections of its own. A late follower must have caught up and reach a majority of the coordinators, or it could not be elected.

While all workers are late, `Membership` closes their sessions but keeps their incarnations, and `GracePeriod` awaits
them as after an election. Closing the sessions also avoids TCP's backoff after a long partition.

**Cost.** Up to 8 late or dead nodes are probed at a time. If all workers fall silent and only some return, the views
of the others reset 8 s after the first return. The views of a few workers that lose only the leader still move before
the handover. A one-way firewall is detected a second later than a partition.

**Failed attempt.** `730d0f44` probed every follower on the leader's own connections, and waited 8 s for one that was not late yet.
That made [PROMISE-31](promise-31-late-handover-resets-views.md) show in 11 of 16 runs, and was reverted.

**Tests.** `PartialPartitionTest`, and `views_stall_when_leader_cannot_reach_workers.py`,
`firewall_blocks_connections_to_leader.py`, `firewall_blocks_all_connections_to_leader.py` and `isolated_coordinators_reset_all_views.py` in `reproductions/history`.
