# PROMISE-38: a firewall at the coordinator leader's host resets the views of other hosts (open)

Found by an independent tester of the fix of HANG-1. `6d0b823e` has it too.

**Symptom.** A rule drops the incoming connections of a host with the coordinator leader and a worker. The leader declares the
other hosts' workers dead after 2 s, and hands over about 1 s later.

**Cause.** `LeaderReachability` defers failures only if an outgoing probe fails, and the local worker keeps the rule for
"all workers are late" from applying.

No fix has been tried.

**Test.** `reproductions/history/firewall_at_leader_host_resets_views.py` is an expected failure.
