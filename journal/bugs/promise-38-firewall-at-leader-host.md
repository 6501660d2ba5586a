# PROMISE-38: a firewall at the coordinator leader's host resets the views of other hosts

Found by an independent tester of the fix of HANG-1. `6d0b823e` has it too.

**Symptom.** A rule drops the incoming connections of a host with the coordinator leader and a worker. The leader declares the
other hosts' workers dead after 2 s, and hands over about 1 s later.

**Cause.** `LeaderReachability` defers failures only if an outgoing probe fails, and the local worker keeps the rule for
"all workers are late" from applying.

**Fix.** If nodes of two failure domains are late, `InboundBlockDetector` pings them on the leader's own connections. If two domains
answer there and stay late, the leader defers failures, has the late nodes probe the coordinators at once, and asks its
followers on its own connections. Lost and paused nodes answer no ping, so their failover takes no longer. The handover still
requires failed connections, so overload causes none.

**Cost.** While nodes of two domains lose packets at the same moment, the failure of a third can be declared up to 3 s later.

**Tests.** `PartialPartitionTest.firewallAtTheLeaderResetsNothing`, and `reproductions/history/firewall_at_leader_host_resets_views.py`.
