# What the full load still misses

[docs/performance.md](../docs/performance.md) has the figures. This entry gives each miss its cause, and
the attempts so far.

| Miss | Cause | Attempts |
|---|---|---|
| 2.8 times fewer cores than Flink, not 5 | Termflow's cores include ingest, the log and reads, about 4 of 9 at the full load, which Flink is spared. The rest is spread thinly; no method has over 5% | [Generated loops](generated-loops-or-shared-kernels.md), [cheaper operators](cost-per-row.md), [a result cache](epoch-leases-and-result-cache.md), [COPY by column](copy-and-pipelined-inserts.md), and [fewer tasks and shared gathers](cores-at-full-load.md) took 16.2 cores to 9.7 |
| T12 at the full rate on one machine: 2.46 s | Three log replicas share one disk and the cores with 400 workers. Staleness reached 3.2 s between the faults too | [Faster elections, standing connections and shared log entries](leader-failover.md); [reads from followers](log-groups.md). It holds at 1.5 million events/s |
| T13's median at 13 MiB: 1.0 s | Below 32 MiB there is no standby, and with one view on 4 workers the replacement JVM has never run the plan. The freight load, whose workers are warm, has 0.38 s | [A training run for the JVM's cache](worker-jit-and-wake-ups.md); [prefetching during the restore, and a warm-up run on standbys](standby-and-rollback.md). A lower standby threshold would probably meet it, for twice the memory of every small view |
| T13's median at 10 GB: 0.79 s | One kill, 0.04 s over the limit | [Standby, rollback and warm-up run](standby-and-rollback.md) took it from 59 s to 1.32 s, and then to this |
| T14: one reset, and memory not flat | A new view is divided if it is far busier than the rest, which happened on the slower host. Old generations fill slowly before their first collection | [Three limits on that rule](automatic-parallelism.md); [full collections on heap growth](cores-at-full-load.md) |

## The host decides the tail

The 400-worker load takes 16 of 32 vCPUs on a quiet host, and 18 to 22 on a shared one, where the same
instructions are slower. The 30-kill run had a worst case of 0.64 s with 28 vCPU-seconds withheld, and 1.56 s
with 1,218. A short run on another shared host had 1.75 s, on the busiest view.  Record the withheld time with every figure.

## A lead for the commit gaps after a partition

[The audit](audit.md#the-release-audit) found gaps of up to 3.0 s when a second fault follows a healed partition.
Connections between nodes set no `TCP_USER_TIMEOUT`, so one with unacknowledged data stays open through a partition,
and then waits for its next retransmission, which can take as long as the partition did. A standing connection to a
coordinator follower would look usable in that time. This is a guess, and has not been tested.

## A heavy view stops committing under overload

On 16 workers at 2 million events/s, while the host withheld 10 to 11 of 32 vCPUs, the staleness of a `vehicle_position`
view grew by 10 s every 10 s: to 64 s on `1c89524`, and to 79 s on `8f8fa897`. The median view stayed at 1 s or less.
`slow_regions` did the same in the untuned run of `d9b86584`, from second 80. So such a view commits nothing, instead of
advancing slowly. The cause has not been investigated.

## Earlier runs

These are of commit `8137fac`, before the first release, unless they name another.

### Against the first release

Commit `48b3cf43` ran alternately with `1c89524`, to which only the benchmark's new workloads and `termflow.view_usage` were added.

```sh
bin/termflow-bench --workers 16 --rate 2000000 --seconds 65 --warm-up 42 --kills 2 --readers 128
bin/termflow-bench --built-in holdout --view-stride 3 --workers 16 --rate 300000 --seconds 65 --warm-up 45 --read-rate 1000
```

| Views | Commit | Cores | Worker cores | State, GiB | Steady p99 | Worst after a kill |
|---|---|---|---|---|---|---|
| 300 reference | `1c89524` | 12.6, 11.7 | 7.5, 6.9 | 3.7, 3.7 | 0.41, 0.36 s | 3.1, 1.3 s |
| | `48b3cf43` | 15.0, 11.7 | 9.0, 7.4 | 3.9, 3.8 | 0.88, 0.35 s | **6.9, 2.0 s** |
| 113 of `holdout` | `1c89524` | 9.3, 8.4 | 7.1, 6.4 | 4.8, 4.8 | 0.65, 0.58 s | |
| | `48b3cf43` | 6.6, 6.0 | 4.8, 4.4 | 2.0, 2.0 | 0.35, 0.35 s | |

These runs are short, so the longer windows were not full. The host withheld CPU time unevenly, most in the
first run of `48b3cf43`, and so much in a third pair that both commits timed out. No checked answer was wrong.

### Targets

These are the first release's figures and targets. They have not been measured again on the current code.

| # | Measure | Target | Measured | |
|---|---|---|---|---|
| T1 | Staleness of affected views over 30 worker kills: worst, median | 1.5 s, 0.75 s | 0.64 s, 0.38 s | Met on a quiet host; **1.56 s and 1.75 s** on shared ones |
| T2 | The same after a worker freezes | 2.5 s | 1.12 s | Met |
| T3 | Extra staleness of other views: p99, worst | 0.25 s, 2 s | 0.006 s, 0.13 s | Met |
| T4 | Views reset by one worker's death | 8 | 3 | Met |
| T5 | Steady staleness, p99 | 0.5 s | 0.33 s | Met |
| T6 | Read and write latency, p99; failed reads | 20 ms, 100 ms; 0 | 8.7 ms, 21 ms; 0 | Met |
| T7 | Cores on 16 and 32 workers | 11 | 9.2, 9.7 | Met |
| | Times fewer cores than [Flink](../docs/comparison.md) | 5 | 2.8 at 1 million events/s | **Missed** |
| T8 | Catch-up speed, times the input rate | 5 | 27.5 or more, for three views | Met; 2.7 on saturated cores |
| T9 | Reset storm: stale requests refused; fresh after | 5,000; 2 s | 6,073; 1.61 s | Met; 3.9 s in an earlier run |
| T10 | Overlapping failures: fresh after | 3 s | 1.11 s | Met |
| T11 | One view stalled or slow for 60 s: extra staleness of the others; memory growth | As T3; bounded | At most 0.22 s and 0.99 s; 0.3% | Met |
| T12 | Coordinator or log leader lost: resets; extra staleness | 0; 2 s | 0; 2.46 s | **Missed** at the full rate; met at 1.5 million events/s |
| T13 | Worst staleness with 13 MiB, 1 GB and 10 GB on the failed worker | As T1 | 1.11 s, 0.60 s, 0.79 s | Worst met; **median missed** at 13 MiB and 10 GB |
| T14 | One hour: resets; memory and disk | 0; level | 1 in the warm-up, then 0; growth slows to 0.6% in 10 minutes | **Missed** narrowly |
| T15 | 31 machines, one lost with its disk: affected, others, steady | 2.5 s, 0.25 s, 0.5 s | 2.00 s, 0.01 s, 0.39 s | Met |
| T16 | [3,000 views; 10 million events/s](earlier-runs-on-large-clusters.md#full-runs): steady p99 | 0.5 s | 0.70 s; 8.4 s | **Missed**, though both loads are sustained |

T8 is from commit `078fbf1`, and T15 and T16 from commits before it.

### Worker kills on 400 workers

```sh
bin/termflow-bench --workers 400 --rate 2000000 --seconds 480 --kills 30 --readers 128 --samples 3 --check-seconds 40
```

| Run | Steady p99, worst | Affected: median, worst | Others' extra in the worst kill: p99, worst | Read p99 | Write p99 | Cores | Memory | Answers checked |
|---|---|---|---|---|---|---|---|---|
| Quiet host | 0.33, 0.46 s | 0.38, 0.64 s | 0.006, 0.13 s | 8.7 ms | 21 ms | 16.2 | 65 GiB | 48 |
| Commit `b24ff02`; the host withheld 1.9 vCPUs on average | 0.47, 3.07 s | 0.39, **1.56 s** | 0.19, 0.95 s | **23 ms** | 45 ms | 17.9 | 66 GiB | 49 |
| A shared host; `--seconds 220 --warm-up 180 --kills 3` | 0.37, 0.96 s | 0.43, **1.75 s** | 0.06, 0.31 s | **23 ms** | 40 ms | 19.2 | 63 GiB | 4 |

The quiet run's cores were 11.9 in workers, 2.1 in frontends, 1.8 in the log server and 0.5 in
coordinators. 400 JVMs on one machine run without the optimizing compiler, and spend much of their
time on wake-ups. The third run also had one reset without a fault.

![Staleness of affected and unaffected views across a worker kill](../docs/staleness.png)

The plot, made by `bin/termflow-plot`, shows the worst kill measured, from the third run. It hit the busiest view.

### Leader faults on 400 workers

T12 had three log replicas that share the one disk:

| Events/s | Steady p99, worst | Coordinator killed | Log leader killed | Coordinator frozen | Log leader frozen | Resets |
|---|---|---|---|---|---|---|
| 2,000,000 | 1.28, 3.19 s | **2.46 s** | 0.08 s | 1.42 s | 0.00 s | 0 |
| 1,500,000 | 0.36, 0.55 s | 1.62 s | 0.72 s | 1.30 s | 0.82 s | 0 |
| 1,000,000 | 0.34, 0.46 s | 1.30 s | 0.53 s | 0.93 s | 0.58 s | 0 |

The fault columns are the worst staleness minus the steady p99, so a high steady p99 flatters them.
At the full rate, three replicas on one machine also miss T5 and T6. Two earlier runs with a 110 s warm-up
had 5.0 s extra, and, on a host that withheld 5 vCPUs, fell behind the input.

### Cost on 16 and 32 workers

```sh
bin/termflow-bench --workers N --rate 2000000 --seconds 240 --readers 128
```

| Workers | Cores | Workers, frontends, log, coordinators | Memory | Steady p99 | Read p99 | Write p99 |
|---|---|---|---|---|---|---|
| 16 | 9.2 | 5.2, 2.0, 1.7, 0.4 | 21 GiB | 0.35 s | 8.0 ms | 20 ms |
| 32 | 9.7 | 5.7, 1.9, 1.7, 0.4 | 27 GiB | 0.34 s | 6.6 ms | 18 ms |

[A fixed epoch interval](../journal/epoch-interval.md) trades cores against staleness.

### Against the first version

Commit `1358b38`, the baseline, and commit `8137fac` ran alternately, at the highest rate that the baseline sustains.
The short warm-up leaves more compilation in the cores.

```sh
bin/termflow-bench --workers 32 --rate 1000000 --seconds 130 --warm-up 80 --kills 3 --readers 128
```

| Version | Cores | Steady p99 | Worst staleness of affected views | Extra for others, p99 | Read p99 |
|---|---|---|---|---|---|
| `1358b38` | 18.4, 18.6, 17.2 | 51, 0.39, 0.30 s | 56, 4.3, 3.4 s | 1.5, 0.77, 0.42 s | 6,812, 501, 170 ms |
| `8137fac` | 8.9, 9.0, 8.7 | 0.34, 0.34, 0.34 s | 0.78, 1.01, 0.87 s | 0.015, 0.003, 0.002 s | 10.5, 7.3, 7.6 ms |

The host withheld 6 vCPUs during the baseline's first run.

### Recovery against state size

The `ledger` workload runs one view on 4 workers at 50,000 events/s;
[benchmark.md](../docs/benchmark.md#further-workloads) has the commands. The runs had 12 or 16 vCPUs, beside a test suite.

| State on the failed worker | Recovered by | Worst staleness, by kill | Cores | Memory of all nodes |
|---|---|---|---|---|
| 13 MiB | Checkpoint, on a cold JVM | 1.00, 0.76, 1.11 s | 1.1 | 3.4 GiB |
| 1 GB | Standby | 0.60, 0.36, 0.39 s | 1.6 | 11 GiB |
| 10 GB | Standby | 0.79 s | 1.6 | 26 GiB |

The last row uses `--size 6 --accounts 115000000`, a parallelism of 1, `--seconds 320 --warm-up 265 --kills 1` and
`TERMFLOW_WORKER_JAVA_OPTIONS="-Xmx28g -Xmn256m -Xms768m"`. A standby costs a second copy of the state in
memory and about 0.03 cores. Without one, 1 GB took 10 to 17 s and 10 GB took 59 s;
[standby-and-rollback.md](../journal/standby-and-rollback.md) has those runs.

### Against Flink

All 300 views, on otherwise idle 32-vCPU virtual machines of one type. Each figure is one run, with 32
workers for Termflow. Termflow's cores include CSV parsing, the log and 5,000 reads per second.

| Events/s | Termflow | Flink, a job per view | Flink, one shared job |
|---|---|---|---|
| 2,000,000 | 11.4 cores (commit `6e4ffb0`, in turn with Flink on one machine) | Not sustained: 1.74 million on 22.1 cores, with 113 jobs up to 76 s behind | Not sustained: 301,000 on 20.9 cores |
| 1,000,000 | 8.9 cores, with three kills | 24.5 cores, with 9 jobs up to 50 s behind | |
| 500,000 | | 15.4 cores, with no lag | |

At 1 million events/s Flink needs at least 2.8 times the cores, so the target of 5 is missed where both
can be measured. [performance.md](../docs/performance.md) has Termflow's current cost.

On an 8-vCPU machine, with both engines in turn and an earlier version of Termflow:

| Load | Termflow | Flink | Ratio |
|---|---|---|---|
| 75 views, 500,000 events/s, 4 workers, 300 reads/s; a job per view | 2.94 cores | 5.90 cores | 2.0 |
| The same; one shared job | 2.82 cores | 5.34 cores | 1.9 |
| 25 views, 200,000 events/s, 8 workers, 3 kills | Fresh after 0.43, 1.17 and 0.97 s | All jobs checkpointed after 2.86, 3.47 and 2.80 s | 2.9 (medians) |

Recovery is just short of the goal of 3 times faster, and was not compared at the full load.

## One hour on `8137fac`

```sh
bin/termflow-bench --workers 400 --rate 2000000 --seconds 3780 --readers 128 --samples 100 --check-rows 700000000
```

This run of commit `8137fac` had a shared host, on which the same load cost 22.4 cores. It held the full rate and no read failed, but
it missed T5 and T6: steady p99 1.03 s (worst 7.0 s), read p99 116 ms, write p99 202 ms. Its only reset
raised one view's parallelism, in the warm-up. Ten answers were checked, all from the first 700 million rows.

| About minute | 5 | 15 | 30 | 45 | 52 | 62 |
|---|---|---|---|---|---|---|
| Resident memory of all nodes, GiB | 68.8 | 72.8 | 75.6 | 77.6 | 79.1 | 79.5 |
| Disk, GiB | 13.0 | 14.5 | 15.4 | 15.4 | 15.4 | 16.3 |

The views' state stayed at 4.6 to 4.8 GiB. Memory grows because a small worker collects its old generation only
after its heap has grown by half; four such workers had 23 to 31 MiB of live data after 50 minutes. The run
did not reach a flat line.

On `efff1099` the workers still grew by about 200 MiB per minute after 15 minutes. Six of them had 8 to 22 MiB of live data,
which a full collection took 31 to 74 ms to find. Since `017ba1f8` a worker with so little is collected as soon as its heap
grows, and the workers stayed at 70.4 to 71.0 GiB from minute 20 to 45. The coordinators' growth is probably promoted
garbage too, but their live data was not measured.

Both of those runs shared the machine with other programs, and fell behind. The second needed 16 minutes to catch up,
during which the log server read 126 MB/s from its disk and took 3.2 cores. Row files bypass the page cache, so a
backlog costs more than current input does. That may be why an overload on one machine sustains itself; it was not tested.

### Worker kills before the second release

```sh
bin/termflow-bench --workers 400 --rate 2000000 --seconds 330 --warm-up 180 --kills 30 --readers 128
```

| Commit | Steady p99 | Kills | Affected: median, worst | Worker cores | Resets without a fault | Answers checked |
|---|---|---|---|---|---|---|
| `6e02dd45` | 0.34 s | 30 | 0.38, **0.66 s**; 29 kills at most 0.46 s | 13.2 | 1 | None |
| `d9b86584`, later | **79 s** | 9 before the run ended | **12, 35 s** | 16.8 | 7 | 14 |
| `d9b86584`, another machine, 250 s | **1.9 s** | 9 | **0.74, 11.4 s** | 15.4 | 2 | 3 |

The second run was overloaded: it took 25.2 cores, of which the log server had 4.2, and every view's p99 was over 1 s.
The three runs had different machines of one type. On the third, `6e02dd45` fell behind as well, so the host matters; the first release was not run there.
