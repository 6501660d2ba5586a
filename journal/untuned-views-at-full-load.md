# Untuned views at the full load, after the checkpoints shrank

## Problem

[The first table](where-the-time-goes.md) showed `untuned` limited by the disk: its writes waited for up to 16 s. This entry measures the sum of
[time-major panes](time-major-panes.md), [compression](disk-bytes.md), the new value encodings and [faster rescales](parallelism-under-load.md).
Those entries have what each gained by itself.

## Results

All runs had 24 workers and 2 million events/s on one 32-vCPU machine, for 110 s, so the longer windows were not full.
[earlier-measurements.md](earlier-measurements.md#untuned-views) has the command and the alternated runs. `bin/termflow-phases` was not run again.

| Workload | Commit | Runs | Result |
|---|---|---|---|
| `untuned` | `7811a628` | 3 | The rate is sustained, with a p99 of 0.43 s. The worst kill cost 11 to 14 s in every run |
| `untuned` | `859701eb` | 1, vCPUs waited 193 s | p99 0.60 s; the kills cost 1.04 and 2.07 s |
| `untuned` | `710fe4c8` | 1, 52 s | p99 0.72 s; the kills cost 1.75 and 0.88 s |
| `untuned` | `710fe4c8` | 3, 21 to 175 s | No report and no checked answers: the run's timeout was too short. About 3 s after the second kill, the stalest view was 3.1 to 3.7 s behind |
| `holdout` | `f809b6ea` | 3, 17 to 63 s | No report, for the same reason. At second 100 the median view was 0.41 to 0.49 s behind, and the stalest 81 to 96 s |
| `operations` | After `8b69957b` | 1, no answers checked | 1.88 million events/s, a p99 of 60 s, 26.8 cores, 292 MB/s, and 18 resets without a fault |

## What is known about the kills

The logs of `7811a628` were not kept, so the cause of its 11 to 14 s is not established. Packed panes load 1.5 to 5 times more slowly, and `34106140` then gave a standby to
tasks whose chain is large, which may be the difference. In the two later runs with logs, no task took over 1 s to catch up, and most of the slowest had 7 to 13 MiB and no standby: they
loaded for 0.4 to 0.5 s. The three runs without a report show that a longer outage still occurs. Its views were `delivery_temperature_rhineland` and `speeding_by_road_rhineland`.

## The next bottlenecks

1. Recovery after the kill of the worker with most state, and the load time of small checkpoints.
2. Single views that never catch up: `speed_after_failure_rhineland` and `express_tracking_rhineland` in `holdout`, and `consignment_tracking` in `operations`.
3. CPU time. Of 20.7 cores in one run of `untuned`, the workers took 11.8, the frontends 4.4 and the log 3.2.
