# Failover of the coordinator leader and the log leader

## Problem

A killed or frozen leader may add 2 s of staleness. With 400 workers on a nearly saturated machine it
added 3.09 s. Several timeouts ran one after another.

| Part | Before | Now |
|---|---|---|
| Detection | Ratis checks once per random timeout, so 300 to 840 ms | 400 ms after the last contact; measured 401 to 429 ms |
| Election | A split vote, or a candidate with the shorter log, waited another timeout for the frozen member | The followers compare logs, and one starts the election (`CandidateSelector`) |
| Finding the coordinator leader | Up to 600 ms of suspicion, then probes up to 200 ms apart | The leader announces itself on standing connections |
| Registration | A Raft entry | A lease check, unless the node has changed |
| Adoption | All views scanned per worker, and holders ranked per task | An index; holders follow later |
| Writes to a frozen leader | 700 ms until a ping failed | From 300 ms they also ask the others, and leave once one leads |
| Fetches from a frozen replica | 700 ms. While the others' read leases had lapsed, the client returned to it for another 1,100 ms | 600 ms, and no return until it answers. A follower renews its lease at the new leader's first entry |

The selected follower calls Ratis's leadership transfer on itself. That needs an entry of the current
term, so Ratis's own timers remain, at 450 to 600 ms, for the other cases.

## Measurements

8 workers, 38 views, 30,000 events/s, on 14 cores shared with other jobs. The load average was 45 to
110 and changed within runs, so the runs are not a controlled comparison, and the parts were not
measured separately. The figures are the worst staleness in the 4 s after each fault, including the
normal 0.35 s. The second run after the change had fewer reads and more writers.

| Fault | Before | After, run 1 | After, run 2 |
|---|---|---|---|
| Coordinator killed | 1.71, 1.16, 1.08 s | 1.34, 0.85, 0.83 s | (3.86), 0.99 s |
| Coordinator frozen | 1.31, 1.10, 1.49 s | 1.42, 1.07, 2.11 s | 1.86, 1.42 s |
| Log leader killed | 1.32, 0.74, 1.21 s | 1.26, 0.75, 4.83 s | 1.16, 0.77 s |
| Log leader frozen | 1.93, 1.49, 2.51 s | 1.11, 1.76, (6.73) s | (3.07), 1.18 s |

No view was reset. For 3.86 and 3.07 s, views were 2 to 10 s stale between the faults too. For 6.73 s,
the replica killed 11 s earlier was still starting, so there was no quorum: a restarted member was
listed as `ALIVE` before it could vote ([member-readiness.md](member-readiness.md)). The 2.11 and 4.83 s had a new leader within 0.7 s, and coincided
with other jobs' load; their cause was not established.

One more run had quiet cores (load average 10), with a steady p99 of 0.33 s. The worst staleness was
1.14 and 0.95 s for a killed coordinator, 1.11 and 1.09 s for a frozen one, 0.78 and 0.72 s for a killed
log leader, and 1.01 s twice for a frozen one: at most 0.82 s extra. There is no quiet run of the old
code, and none with 400 workers.

In the loaded runs, the election took 43 to 580 ms, and the workers' registration 17 to 1,096 ms. Both were shortest on a
member that had led before, whose classes were loaded and linked. That cost of a first leadership is the
largest part that remains. The followers [now warm up](failover-on-a-rack.md#changes).

## What went wrong

With a valid lease the registration completed before the connection had attached its response, so
barriers overtook it, and workers dropped them. Views stalled until their 12 s deadline. The simulator
missed it, because its leadership check always completed later. It now completes at once half of the
time.

## CPU time of the replicated log

At 400,000 events/s a replica spent about 25% in the compiler, 18% writing the Raft log (a third of that
on zeros for preallocation), 12% writing segments and 6% answering fetches. Most of the rest was
hand-overs between Ratis's threads, once per entry. Three changes together took the three servers from
1.73 to 1.40 cores, in one run each, with write p99 at 133 and 137 ms:

- Commands share an entry while another is in flight.
- Followers are sent the commit index only if no entry carries it within 8 ms.
- Ratis preallocates 64 KiB instead of 4 MiB, so few zeros reach the disk.

The cost of a fetch is unchanged.
