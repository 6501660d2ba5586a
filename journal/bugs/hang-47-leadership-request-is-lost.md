# HANG-47: a request for the leadership did not reach a log follower

An independent tester of the fix of [HANG-43](hang-43-log-leader-behind-firewall.md) found it. That fix caused it.

**Symptom.** The frontends were cut off from a log leader, and writes stopped for as long as that lasted, if the followers had been
added with `--join`, or if the coordinators could not open connections to them.

**Cause.** `PendingGroup` inherited the empty default of `requestLeadership`. And the coordinator sent the request on a connection of its own.

**Fix.** `PendingGroup` forwards the call. The request travels on the successor's session, which is known to work.

**Tests.** `PendingGroupTest`, and `PartialPartitionTest.logLeaderMovesIfTheCoordinatorsCannotConnectToItsFollowers`.
