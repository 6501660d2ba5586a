# PROMISE-2: a faulty leader delayed other views by over 2 s

The project's records had it from separate machines. A developer reproduced it on one machine, with 14 nodes, bulk
writes, and 25 to 60% packet loss on a leader's host: a view without a task there was delayed by 2.8 s. With the first and
third fix below, further faults still took up to 5.3 s. Eight such faults on `6d0b823e` gave at most 2.1 s, and a write of 2.3 s.

| Cause | Fix | Test |
|---|---|---|
| A member resigned at most once a minute, so its second fault lasted until both followers happened to hear nothing | A second of prompt renewals ends that limit | `LeaderLinkMonitorTest.leaderResignsAgainForANewFault` |
| The leader looked at its delays only when a renewal returned, while other requests kept the followers from an election | It also looks after those requests | Only the scripts |
| A member that had resigned stood for no election for 5 s, even if the group had no leader | It stands after 0.9 s without a leader | `resignedMemberStandsAgainWhileTheGroupHasNoLeader` |
| A new log leader that lacked the rows of a committed statement could ask the lost leader first, and wait 5 s | `PeerRecovery` leaves a source that misses a ping which another peer answers | `RowFileFaultTest.followerWithoutTheRowsDoesNotWaitForTheSilentLeader` |

**Not reproduced.** Links of 1 and 10 Mbit/s on either leader cost at most 1.0 s, the loss of both leaders 0.7 s, and a
cut of the leader 1 to 3 s after another member's partition 0.8 s. The records' delays had heavy views or small machines.

**Cost.** Under an overload that comes and goes, leaders can change more often.

**Scripts.** `leader_faults_delay_views.py` and `leader_machine_faults_delay_views.py` in `reproductions/history`.
