# HANG-43: a firewall at a log leader stops all writes

Found by an independent tester of the fix of HANG-1. `6d0b823e` has it too.

**Symptom.** A rule drops the incoming connections of a log leader. Writes wait for as long as it exists, and every node is `ALIVE`.
A cut between the leader and all nodes but its followers has the same effect, with the leader `DEAD`.

**Cause.** `LogLeaderBalancer` sends `TransferLeadership` on a connection that the rule drops too. The leader's own
connections, to its followers and to the coordinator, still work, so nothing else replaces it.

**Fix.** The coordinator sends `RequestLeadership` to the successor, which adds the request to its response to the leader's next
lease renewal. That needs only the connection without which the leader could not lead. While no responsive member of a group leads,
the frontends also probe its late members, and a dead member counts as unreachable for the coordinator. Successors take turns, and
from the second round on one that has resigned for being slow is accepted.

**Cost.** A leader that the coordinator has declared dead is replaced even if its group still works. The probe between Raft members has a new field.

**Limit.** If one of the two followers is down and the rule also drops the other follower's connections, writes fail with `40003`: that follower
cannot request the leader's vote, and the frontends cannot reach the leader. Two of three members have then failed (NODE-3). In one run of each case,
views stayed readable, and writes resumed at once without the rule, or 7.5 s after the start of the missing follower. If the rule lets the follower's
connections pass, the gap was 1.3 s.

**Tests.** `PartialPartitionTest.logLeaderWithoutCoordinatorsTransfersItsLeadership`, and `firewall_blocks_all_connections_to_log_leader.py`
and `log_leader_reaches_only_followers.py` in `reproductions/history/`.
