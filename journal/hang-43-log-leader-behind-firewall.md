# HANG-43: a firewall at a log leader stops all writes (open)

Found by an independent tester of the fix of HANG-1. `6d0b823e` has it too.

**Symptom.** A rule drops the incoming connections of a log leader. Writes wait for as long as it exists, and every node is `ALIVE`.

**Cause.** `LogLeaderBalancer` sends `TransferLeadership` on a connection that the rule drops too. The leader's own
connections, to its followers and to the coordinator, still work, so nothing else replaces it.

No fix has been tried. The log server's session with the coordinator could carry the request.

**Test.** `reproductions/history/firewall_blocks_all_connections_to_log_leader.py` is an expected failure.
