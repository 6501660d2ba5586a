# PROMISE-31: a cut between two hosts reset views when the handover was late or refused

The project's own script `cut_between_two_hosts_resets_views.py` showed it, in about 1 of 40 runs on saturated cores.

**Symptom.** The coordinator leader declared a healthy worker dead, although a follower reached both. With a whole cluster
on one core, 3 of 9 cuts reset views.

| Cause | Fix |
|---|---|
| The leader awaited the probe of every follower that was not late yet. One behind the same cut never answered, so the round lasted until that follower was declared dead | The leader also probes each follower, and stops waiting for one that it cannot reach. It waits 2 s, not 8 s, for the others |
| Failures were deferred only after the first round, and for a fixed second | They are deferred from the leader's own failed probe of a live node until the decision, for at most 3 s for each step |
| Raft refused for 120 s a successor that had resigned for being slow, which a short overload causes | This handover accepts any follower that has caught up |
| A successor that needed over 150 ms to catch up ended the handover (from reading the code) | The leader tries five times |

After the fix, none of 30 such cuts reset a view.

**Cost.** If a follower stalls just when a worker's machine is lost, that worker's views move about a second later. While a
partition lasts, a follower with a slow disk can get the leadership and resign repeatedly.

**Tests.** `PartialPartitionTest.silentFollowerDoesNotPreventTheTransfer`,
`RatisConsensusTest.forcedTransferAcceptsAMemberThatResignedAsSlow`, and the script in `reproductions/history`.
