# The fixed cost of epochs and reads

## Problem

The reference load took 21 cores on 400 workers, against a target of 14. The coordinators took a core at any load, and since every
statement [confirms the leadership](bugs/wrong-23-leases-trust-clocks.md), the median read had risen from 1 to 5 ms.

## Profile

async-profiler and `/proc`, on a tenth of that cluster: 40 workers, 38 views, 50,000 events/s and 600 reads/s on four shared cores.

| Role | Cores | Wake-ups/s | Where |
|---|---|---|---|
| Workers | 0.85 | 4,300 | 3 ms and 8 wake-ups of the loop per task and epoch, and 8 of its disk threads. Of the loop's time, Netty has 19%, the kernel 10%, and no method over 4% |
| Coordinators | 0.67 | 8,600 | About half for Raft entries, a third for confirming reads, 3% for the leader's ticks |

The workers' profile is flat, because every wake-up runs cold C1 code ([worker-jit-and-wake-ups.md](worker-jit-and-wake-ups.md)). The guess that
the leader's scans of all views were its core was wrong at 300 views.

## Reads

A frontend spaced its requests by 4 ms, because each woke nine threads: the leader probed every follower. It now probes those that
completed the last majority first. The lease renewals of the others still carry each round, so no timeout is needed to replace a silent one.

20 views, 5,000 reads/s, 3 coordinators and 2 frontends on four shared cores; one run each:

| Followers probed | Interval | Median read, ms | Confirming threads, cores | Coordinators' wake-ups/s |
|---|---|---|---|---|
| All | 4 ms | 1.75 | 0.100 | 10,300 |
| The fastest | 4 ms | 3.40 | 0.048 | 6,200 |
| **The fastest** | **1 ms** | **1.14** | 0.090 | 12,400 |
| The fastest | None | 1.23 | 0.131 | 17,700 |

The first two rows differ by the batcher's state and the machine's noise, since it waits only while many calls are concurrent. A
frontend could instead ask the leader and a follower at once, which saves a round trip and two wake-ups; that was not built.

## Messages and timers

| Change | Its share of the profile before |
|---|---|
| One write per connection and turn, where only consecutive frames shared one | Not isolated. It needs several views per worker and tick |
| No lambda per frame, task or timer: C1 allocates those through a native call | 2% of a worker's loop |
| No array clone, boxed tag or interface call in the codec | 3% |
| Written `equals` and `hashCode` for `TaskId` and `Address` | 1.3% |
| The leader visits only the views that are due, and those that wait for a barrier | 4% of the coordinators at 300 views |

These were not timed one by one; the shared machine's noise exceeded them.

## The full load

400 workers, 300 views, 2 million events/s, seconds 100 to 135, on an otherwise idle 32-vCPU machine; one run each. `d1249c89` also has
time-major panes and compressed chunks, so this is not the gain of the changes above alone.

| Commit | Cores | Workers | Coordinators | Frontends | Read p50, p99 | Staleness p99 |
|---|---|---|---|---|---|---|
| `83a3f3aa` | 21.7 | 15.1 | 1.34 | 3.29 | 4.8, 28.6 ms | 0.42 s |
| `d1249c89` | 20.9 | 14.3 | 1.41 | 3.35 | 3.3, 21.3 ms | 0.38 s |

The targets of 14 cores and 1 ms are missed. The same load takes 13.1 cores on 32 workers, even with epochs of 250 ms and a standby for every
task, so about half of the workers' time on 400 is the cost of cold code. What is left to remove is wake-ups: the sync and its thread for each
copy of a delta, and the fetch that follows each barrier.
