# The parts of a recovery after a kill

## Problem

With 16 workers at the full load, the worst staleness after a kill had risen from the release's 1.3 to 3.1 s to
2.0 to 6.9 s ([prepared-replacements.md](prepared-replacements.md)). The tasks' recovery lines, grouped by worker,
showed why. Those runs had 16 saturated cores of a shared machine.

| Kill | Worst staleness | Busiest replacement |
|---|---|---|
| The first of a run | 1.7, 3.0 s | 11 of 76 tasks; 223 ms of work in 974 ms |
| Later ones | 5.4 to 9.2 s | The worker that was killed before: 35 to 42 tasks, 1 s of work in 5 to 7 s |

The placer balanced task counts, so one empty worker took every displaced task, with one thread and no compiled code.
The scheduler then ran the largest recoveries last, because they had the highest usage.

## The limit

CPU milliseconds for one of two tasks in warm code of the quick compiler, after 75 s of input in epochs of 300 ms,
from a variant of `OperatorBenchmark`:

| View | State, MB | Epoch | Standby, per epoch | Promotion | Rollback | Restore |
|---|---|---|---|---|---|---|
| `vehicle_position_all0` | 34 | 36 | 16 | 0.2 | 18 | 15 |
| `delivery_at_risk_all0` | 42 | 20 | 14 | 0.4 | 31 | 51 |
| `current_status_r1` | 30 | 3.8 | 1.9 | 0.3 | 3.0 | 57 |
| `fuel_by_type_r1` | 20 | 9.3 | 3.3 | 0.3 | 3.0 | 20 |
| `transit_time_all0` | 233 | 11 | 6.0 | 1.0 | 15 | 353 |

A standby costs about half of its task for ever. Below 32 MiB it would save at most 60 ms once. So the cheap form of a
prepared replacement is a holder that has the chunks on its disk and the code compiled.

## Changes

- **Recoveries are spread.** The placer estimates each recovery's work, and charges a worker for what it has already
  received in the same round. A worker with few tasks counts as up to four times slower.
- **Recovering tasks get three quarters of the slices,** for at most a second. A first version only divided their
  usage by 64. A restore of 65 ms still took 1,120 ms, because most tasks use even less.
- **Warm-up runs for every plan shape,** on the holders and on workers with few tasks. They also restore their own
  chain, follow it as a standby and roll back, since nothing else runs that code before the first failure. Rolling back
  in the middle of a run failed for tables with a primary key, whose discarded rows were later retracted.
- **A read waits for a small restore** on the replacement, instead of loading the result a second time.
- **A term's first delta is synced at once,** not up to 25 ms later with others.
- **Two standbys that would spill together are separated** ([state-larger-than-memory.md](state-larger-than-memory.md)).

The first four landed together, so their gains are only partly separate. On the saturated cores, the first
acknowledgement after a later kill came at a median of 0.3 s instead of 1.6 to 4.1 s. With one view of 10 MB, where
placement and scheduling play no part, three kills cost 0.37, 0.46 and 0.31 s instead of 0.41, 0.60 and 0.82 s.

## Results

One run each on 32 vCPUs that ran nothing else, without checking answers.

| Workload | Commit | Workers | Events/s | Steady p99 | Worst staleness by kill |
|---|---|---|---|---|---|
| Reference | `fe08dccc` | 16 | 2,000,000 | 0.36 s | 0.72, 0.61, 0.76, 0.56, 0.74, 0.73 s |
| Reference | `1c89524` | 400 | 2,000,000 | 0.33 s | 0.45, 0.59, 0.38, 0.47, 0.46 s |
| Reference | `6e02dd45` | 400 | 2,000,000 | 0.34 s | 30 kills: median 0.38 s, 29 at most 0.46 s, one 0.66 s |
| Untuned | `327f03ec` | 24 | 1,000,000 | 0.40 s | 0.59, 0.55, 0.51, 0.66, 2.98 s |
| Untuned | `6e02dd45` | 24 | 2,000,000 | 8.1 s | 4.2 to 12.0 s |

| Part, on 400 workers | Time |
|---|---|
| Age of the committed epoch at the kill | Up to 0.34 s |
| Term and deployment | 2 to 7 ms |
| Restore, promotion or rollback | 2 to 105 ms |
| First epoch | 1 to 40 ms |
| Its checkpoint | Up to 19 ms |
| Commit | 2 to 12 ms |

- **T1 (0.5 s) is missed by one kill of 30,** that of the worker with the most state. Its views had committed again
  after about 50 ms, so the delay lies before the term or in a read. The cause was not found.
- **T20 (0.75 s) is missed.** The 2.98 s rebuilt an ordered index, which has since become a derived index. At 2 million
  events/s, all 300 views fell behind from second 88 on, before the first kill, and the input rate was missed. A third
  of the cores had been idle shortly before, which points to the log or the disk. Four kills were acknowledged within
  1.1 s. The fifth hit a task of 358 MiB that had recovered 15 s earlier and had no loaded standby yet: 6.9 s.

T13 used `ledger` at 50,000 events/s, with all nodes on 8 vCPUs. Answers were checked in the first run only.

| State on the failed worker | Commit | Worst staleness by kill | Promotion or restore |
|---|---|---|---|
| 10 MB | `fe08dccc` | 0.37, 0.46, 0.31 s | 48 to 132 ms |
| 1 GB | `d9b047e` | 0.37, 0.40, 0.38 s | 31 to 44 ms |
| 10 GB | `fe08dccc` | 0.40 s | 94 ms |

## Four hundred workers

Two earlier runs were much worse than the one above.

| Commit | Observation | Change |
|---|---|---|
| `fe08dccc` | Steady p99 0.73 s and one kill of 4.1 s, both disturbed by an attaching profiler. Heaps of 512 MiB spilled, and large tasks were divided | Such workers get a 64th of the machine |
| `327f03ec` | The host took 4 of the 32 cores. Steady p99 1.8 s; views were divided because their busy time included the wait for a processor, which added load | No division, and few warm-up runs, while most views commit slowly |

The last run had a quiet host, so it does not show the gain of the second change. Young collections still take up to
1.9 s in the first 10 s of the load, against 0.3 s in the release.

## Wrong guesses

- Packed panes and their derived lists: a promotion takes a millisecond.
- `SurvivorRatio=2`: young collections take 17 ms at the median on quiet cores. A run with 8 on saturated cores was no better.
- More standbys: thresholds of 32, 4 and 0 MiB took 2.51, 2.76 and 2.88 worker cores for half of the load, and on that
  overloaded machine a kill cost 4, 15 and 15 s.
- Sixteen cores would do for the full load. The workers, which have the lowest priority, ran for 4.6 cores and waited for 9.3.
