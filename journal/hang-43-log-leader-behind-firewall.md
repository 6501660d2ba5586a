# HANG-43: a firewall at a log leader stops all writes (open)

Found by an independent tester of the fix of HANG-1. `6d0b823e` has it too.

**Symptom.** A rule drops the incoming connections of a log leader. Writes wait for as long as it exists, and every node is `ALIVE`.
A cut between the leader and all nodes but its followers has the same effect, with the leader `DEAD`.

**Cause.** `LogLeaderBalancer` sends `TransferLeadership` on a connection that the rule drops too. The leader's own
connections, to its followers and to the coordinator, still work, so nothing else replaces it.

No fix has been tried. A follower could relay the request.

**Tests.** `firewall_blocks_all_connections_to_log_leader.py` and `log_leader_reaches_only_followers.py` in `reproductions/history/` are expected failures.
