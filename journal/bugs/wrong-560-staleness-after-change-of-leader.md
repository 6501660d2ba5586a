# WRONG-560: `staleness_ms` forgot a backlog

**Found by** an independent tester of the byte credits.

**Symptom.** After a restart of the coordinator, a view that lacked a write of 39 s ago reported 25 s. The value stayed too low until the view had caught up.

**Cause.** Only the leader's memory had the time up to which an epoch contains all input. A new leader, a view with failing rows and a restored view
used the epoch's time instead, which advances during a backlog. So did an adopted barrier, even if its input views were far behind.

**Fix.** A commit stores how far its input is behind its time, in `CommittedEpoch.lagMicros`. An adopted barrier with input views or offset limits does not lower the staleness.

**Not chosen.** Reporting an unknown staleness until the first epoch without a backlog needs no stored field, but would raise alerts at each change of leader.

**Limits.** A new view counts from its creation, because the coordinator does not know when the older rows were written. An epoch of an earlier release has no lag.

**Tests.** `LoadBalancingTest` and `ClusterStateTest`.
