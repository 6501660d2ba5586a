# Why `operations` does not keep up on workers that are 60% busy

## Problem

At 2 million events/s on 24 workers and 32 vCPUs, 61 views of `operations` and 52 of `holdout` were over 1 s stale, and the stalest 70 to 95 s.
The average worker was 60% busy, and few views had been raised. The guess was that the coordinator withheld raises and moves for which there was room.

## The guess was wrong: there is no room

Single runs of 100 s without kills, and without checking answers. CPU times are those of the last 15 s, from `/proc`. The phases of an epoch are from `EpochTrace`.
"Before" is `21e81477` with a log line for the coordinator's decisions.

- The machine had 2 to 4 idle cores. The 24 worker threads got 11.5 cores, and the workers' threads together waited for a processor for 18 s per second.
- The rest went to the frontends (4.2), the log (4.3), the coordinators (1.2), the workers' compilers (1.2), collectors (1.3) and disk threads (1.0), and the load generator.
- The busiest worker averaged under 80%, although 40 views had a backlog. The remainder of a thread's time is the network, reads, standbys, collections, and waiting for a processor. **A worker at 60% was saturated.**
- The views' demand, in the same unit, was 105 to 120% of a worker for each worker. That is nearly twice what they got.
- The stalest views waited for their worker's thread, and neither for the log nor for exchanges. An epoch of `truck_activity` ran for 1.3 s, and was ready for 15 s more. Many of the other stale views only read such a view.
- From second 6 on, every decision found a general overload. The first 30 s are saturated by the compilers of 24 JVMs.
- A staleness of 95 s meant only that a view had never finished an epoch without a backlog.

| Workload and rate | Version | vCPUs waited, s | Raises; moves | Views over 1 s; over 3 s at second 96 |
|---|---|---|---|---|
| `operations`, 2 million | Before | 72 | 0; 0 | 93; 74 |
| | Before, ignoring overloads, with 10 moves at a time | 3 | 34; 0 | 149; 118 |
| | New policy*, no standbys, and 4 GB for the log's blocks from disk | 20 | 0; 19 | 88; 63 |
| `operations`, 1.4 million | Before | 150 | 0; 0 | 76; 55 |
| | New policy* | 64 | 1; 19 | 90; 53 |
| `operations`, 2 million, `--view-stride 2` | Before | 40 | 5; 0 | 23; 18 |
| | New policy* | 89 | 15; 10 | 30; 25 |
| `holdout`, 2 million | New policy* | 32 | 9; 7 | 29; 11, and the stalest 45 s |

\* With earlier forms of the test for a general overload. These runs also had the new staleness, which is lower during a backlog.

Every one of these runs saturated the machine, even that with half of the views. Three more are omitted, because their host withheld 5 to 19 vCPUs.

More tasks made the overload worse: they add exchanges, and their preparation took 12 to 36 s. The larger cache and the missing standbys together gave the worker threads
14.0 cores instead of 11.5, on a host that withheld less, and the log took 3.8 instead of 4.3. That was not enough, so neither change was kept.
Lowering the rate by 30% lowered the demand by only a fifth, and the frontends' time by 5%.

## Changes

**Staleness during a backlog.** A task reports the ranges that it left unread, and `BacklogHistory` keeps them with the barrier's time. A later epoch that reaches those
offsets contains all input up to that time. Comparing sums of offsets was rejected, because one partition can be ahead while another is behind.
The value falls in steps, one for each epoch of the backlog.

**Load instead of busy time.** `OverheadMeter` divides the time in which any job is ready by the time in which the jobs run. Tasks report their busy time multiplied by that, so that a saturated worker
adds up to 100%. During a backlog, that time is scaled to the arriving rows. Placement, moves and raises use this load. In the runs above its mean was 94 to 134%, where the busy time showed 56 to 67%.

**The policy.**

| Before | Now |
|---|---|
| A general overload whenever most views took over 150 ms to commit, except those of workers over 70% busy, which hardly occur | Only if the workers' load does not explain it: most views of workers under 50% are slow, or most of the lightest views lag |
| No raise or move above a mean busy time of 70% | No raise above a mean load of 85% |
| A move waited for 15 s of overload and a term of 30 s | 2 s and 10 s if the worker has a backlog and a load of over 90% |
| No move in an overload, so a view's lag depended on its worker | A worker with a backlog and 15% more load than the average still loses tasks |
| Four at a time | One for every three workers, from 4 to 16 |
| Tasks were sized for a load of 15% | For 28%, once the average worker is half loaded |

`LoadBalancingTest` runs the real coordinator against workers that share a modeled thread, with free exchanges and instant standbys. Both columns have the new staleness. The rules were not measured one at a time.

| Model | Before | Now |
|---|---|---|
| 150 views with skewed costs, on 12 workers at 75% | 10 s stale after 30 s | Under 2 s from second 30 on |
| One worker of four at 150% | 6.3 s stale after 10 s | 4.7 s then, and under 2 s from second 19 on |
| 19 equal views at 124% of four workers, after 120 s | One at 0.3 s, the others at 46 s | All between 4 and 35 s |

## Unfinished and untested

- **The new policy has shown no gain on a real cluster.** On `operations` it had more stale views in both pairs, and more resets. `holdout` has no run before it on the same host.
  It needs alternated runs on a machine with spare cores, and runs of `untuned` and the reference load, in which the higher load figures may start needless moves.
  The end-to-end tests and the fault simulations were not run with either change.
- `operations` needs less CPU time per row, or more than 32 vCPUs. The highest rate at which it keeps up is unknown.
- A raise of a saturated task took a median of 9 s and up to 19 s, because it needs several commits, and such an epoch takes 2 to 15 s. An epoch processes every response that it has fetched, so a smaller fetch on a busy worker should shorten both.
- Divided views wait for exchanges about as long as for their thread. Their tables have 4 partitions, so at most 4 tasks read.
- A view on a lagging view can wait 3 to 30 s for the input of one epoch.
- A new view still starts with one task, whatever its input.
- Equal views lag equally only as far as whole tasks can be spread evenly.
- Of `CapacityTest`, only the three tests of overloads were run again after the last change to `ClusterLoad`. The other coordinator tests, except `PlacementTest`, `ParallelismPolicyTest` and `LoadBalancingTest`, and the static checks have not been run.
