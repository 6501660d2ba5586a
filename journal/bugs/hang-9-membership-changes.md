# HANG-9: a change of members left a group leaderless or stuck

An independent tester of the operator's tools reproduced the first four. An audit had read the fifth in
Ratis's source, and a review had noted the last.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| No leader after the replacement of a dead member restarted | `VoteGuard` needed three recovered peers in a group of four, where two intersect every quorum. Ratis also refuses the vote of a member whose log lacks its own addition, and ignores that of an empty log | Half of the group suffices. `TransitionalVote` decides such votes by the logs alone | `log_group_leaderless_after_new_member_restart.py`, `MemberChangeTest.addedMemberThatLostItsDiskCompletesTheMajority` |
| An addition never finished in an idle group | Ratis learns a match index only from new entries | A heartbeat's reply carries the synced index | `add_log_servers_hangs_on_idle_group.py` |
| The last coordinator stayed `QUARANTINED` | Only the monitors of its peers ended its recovery | The marker's thread does so too | `last_coordinator_stays_quarantined.py` |
| A replacement at a new address hid a dead member | Its registration overwrote the member's address | `RegistrationCheck` refuses that node id, for coordinators too | `replaced_member_keeps_old_address.py` |
| A member that had missed a change refused the added member as a candidate | Ratis votes only for members of its own configuration | `TransitionalVote` | `MemberChangeTest.memberThatMissedAChangeVotesForTheAddedMember` |
| A new coordinator leader listed a recovering member as `ALIVE` until its first heartbeat | The registration did not have that state | It has | None; the interval is one round trip |

**Failed attempt.** The smaller quorum alone left the first script failing.

**Cost.** A member's node id cannot move to another address in a changed group.
