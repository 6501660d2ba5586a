# PROMISE-1: healthy views lost their term

The project's own benchmark records showed it, and a review of those records listed it.

**Symptom.** Hosts without a fault were emptied after a stall of about 0.5 s. A link outage that the first release
survived reset views. One overload caused 25 rebalances, 5 changes of parallelism and 2 suspicions of a link.

| Cause | Fix | Test |
|---|---|---|
| A host was degraded after 270 ms of delay, or at once if it had stalled with the coordinator leader. A worker was after 600 ms, and a stopped one was dead after 1 s | A host is degraded only together with a worker that has 1.6 s of delay. No worker is dead before 2 s of silence, unless its session closes | `HostFailureTest.stallOfAWorkerOrHostResetsNothing`, `short_stall_empties_host.py` |
| The delays of separate stalls added up | A second without delay clears the sum | `separateStallsOfAHostDoNotAddUp` |
| When all workers fell silent, the delays of the first were excused, so the last looked slower than they | A silent reference counts as at least as slow as the suspect | `WorkerFailureTest.lastWorkerToFallSilentIsNotDegraded` |
| A leader that was cut off from one host gave up its workers before it handed over to a follower that reached them | The longer timeouts, and no node fails by silence during the last second of such a transfer | `cut_between_two_hosts_resets_views.py` |
| The link timeout was 0.8 s | It is 1.8 s | `short_link_outage_resets_view.py`, `SimulationTest` |
| The record of a broken link covers all workers of two hosts for 2 minutes. Any report reset each view on such a pair whose barrier was 200 ms late | The record must be recent, and the view stalled for 0.9 s | `brokenLinkResetsNoViewThatCommits` |
| `OverloadRelief` trusted busy times, which an overload inflates unevenly. Parallelism recognized an overload only among more than 16 views | `ClusterLoad` stops both | `CapacityTest.generalOverloadStartsNoMove` |

**Cost.** The views of a member that has really failed in silence wait about a second longer; a kill is as fast as
before. The benchmark's targets for freezes and lost machines (T2, T15, T17, T18) cannot be met with the defaults.
Worst staleness in `DegradedMachineTest`, in simulated seconds over three seeds:

| Fault | Now | The test's limit before, and now |
|---|---|---|
| Silent loss | 2.2 | 2, 2.5 |
| The same with the coordinator leader | 3.2 to 3.3 | 2.5, 3.5 |
| Slow link, packet loss | 1.9 to 2.3 | 3, 3 |
| Partition, measured with a link timeout of 2 s | 2.7 to 2.9 | 3, 3 |

`HostFailureTest`, `WorkerFailureTest` and `FailureDetectorTest` required the detection times that caused the bug,
and now have the new ones. `DegradedMachineTest` now also limits the staleness of the other views.
