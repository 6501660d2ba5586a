# Failover by lack of progress

The failure detector decides whether a silent node is dead. A worker with a slow link, lost packets or
little processor time is not silent, and neither is one that is cut off from a single peer. Their views
stayed stale for 5 to 15 s, or for as long as the fault lasted.

## The rule

When a barrier is 200 ms late, the leader pings the heartbeat threads of the view's members, and of a
few workers in other failure domains. It adds up the time for which each worker's pings are overdue. One
number then covers silence, loss, queueing and starvation, and a worker that is only busy with its tasks
is never overdue. A worker whose sum exceeds 600 ms plus 4 times that of the references loses its late
views. It is not declared dead. The members also ping each other and the references, which finds
partitions and shows which end is the isolated one.

## Figures

Worst staleness of any view in seconds, in `DegradedMachineTest`: simulated time, 12 workers on 6 hosts,
12 small views, the range over 3 seeds. The second column is from a later commit, in which every task also
has a standby.

| Fault of one host | Detector alone | With the rule |
|---|---|---|
| Silent loss | 1.2 to 1.3 | 1.2 |
| Silent loss together with the coordinator leader | 4.5 to 4.6 | 2.2 to 2.4 |
| Link of 2 kB/s | 1.2 to 5.2 | 1.2 to 1.4 |
| 20% packet loss | A view lacked writes 3 s after the last one | 1.2 to 1.5 |
| Partition from one host | 9.8 to 9.9 | 2.4 |
| Partition from all workers | A view had not recovered after 23 s | 2.4 |

A host whose disk operations take up to 3 s
costs 0.5 s in both columns, because a task's own copy is bypassed like any other.

Simulated work takes no time, so starvation was measured with real processes: 6 workers and 12 views on
4 cores of a shared, heavily loaded machine, one run each. The releases differ in more than this rule.

| Phase | Release 1c89524 | Now |
|---|---|---|
| 16 busy loops on the same cores for 26 s | 0.5 s, no reset | 0.4 s, no reset |
| One worker runs 10 ms in every 250: first 5 s | 2.8 s, no reset | 1.6 s; 4 views moved |
| The next 15 s | 2.0 s | 0.4 s |

## What failed

- Comparing a suspect with all probed workers reset 3 of 12 views when every worker was starved.
  Probes that had just begun showed no delay. Only the references count now.
- A pause of many workers moved two views. Domains that are halfway to the limit now count against the
  budget of a quarter.
- Probing a link on its existing connection took TCP's backoff after a 1.5 s partition for a partition.
  Retries now open new connections, and the last one starts at the timeout.
- A replacement asked the previous owner for chunks first, and waited 1 s for a worker that is degraded
  but not dead. Asking it last took the worst partition run from 3.2 to 2.3 s.
- Waiting 200 ms before counting a worker that has not registered with a new leader cost 0.25 s.
- A new term still named the degraded worker as a holder, and waited 0.15 s to bypass it.
- The proposer, which now lets other views' changes pass one that waits for a lease revocation, at first
  left a ready change queued while two entries were in flight. One simulator seed in 240 showed it.

None of this had run on separate machines; [failover-on-a-rack.md](failover-on-a-rack.md) continues there.
