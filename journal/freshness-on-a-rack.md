# Freshness on a rack

## The question

With `freshness = '1 second'`, what does a silent or degraded machine cost at 2 million events/s on untuned views (T2 and T17 to T19)?
Does the rack sustain the workload `operations`, which one machine does not? One machine cannot answer either, because each failure
domain needs its own disk, link and cores.

## The answer

- The option works. Views leave a silent worker or machine after about 0.25 s, or after 0.7 to 0.9 s if it led the coordinators, and most resume from a standby within 0.45 s.
  The worst staleness after a plain loss was 0.88 to 1.13 s, against 3.97 s without the option.
- T2, T17 and T18 are **missed**. With a leader, a loss costs 1.2 to 3.0 s, and a degraded machine 1.9 to 8.5 s. Much of that is the latency of writes, and applies to every view.
- The rack does **not sustain** `operations`.
- No read failed, and none of the 596 answers that were compared with DuckDB was wrong.
- The machines were heavily contended, so these figures are not comparable with [the earlier ones](failover-on-a-rack.md).

## Method

Commit `e977bdc3`. Twelve machines of 8 vCPUs ran 6 workers and a log server each (four groups), and machines 0, 3 and 6 also a coordinator.
Three more ran a frontend and a load generator each. Every run had a new cluster, with TLS.

```sh
bin/termflow-bench --connect FRONTENDS --load-machines 3 --load-machine-index I --built-in untuned --freshness '1 second' --seed SEED \
  --rate 2000000 --seconds S --warm-up 180 --readers 600 --writers 120 --partitions 4 --retention '30 seconds' \
  --fault-file faults.txt --samples 40 --check-rows 420000000 --check-seconds C
```

The load generator had three uncommitted changes: it saved its report before the check, saved the worst write latency of each second, and applied
`--check-seconds` to the samples after resets too. The engine was unchanged.

| Fault | Mechanism | Duration |
|---|---|---|
| Silent loss | nftables drops all packets of the nodes' ports | 7 s, measured for 14 s |
| Frozen worker; kill | SIGSTOP; SIGKILL, with a restart after 1 s | 4 s |
| Packet loss, partitions | nftables; the 20% apply to sent packets | 15 s, **not the 60 s of T18** |
| 4% of the CPU time | SIGSTOP for 96 ms of every 100 ms | The same |
| Disk, link | Limits from outside the machine | The same |

Faults of machines were about 27 s apart, without a rebalance in between, so later ones hit machines with more views. Staleness counts from a write's scheduled time.

The network is a software tunnel, with a median round trip of 2 to 5 ms under load. Processors differ by up to a factor of 2. Other guests took 0 to 33% of a machine's CPU time
over a run, and up to 67% for minutes (steal time).

| Run | Views | Seed; seconds | Steady p99, s | Read p50, p99, s | Write p50, p99, s | Cores | Answers checked; after a reset |
|---|---|---|---|---|---|---|---|
| 1 | `untuned`; 192 readers, 60 writers | 7101; 611 | **26.4** | 3.1, 30.9 | 0.15, 16.8 | 35.5 | 142; 125 |
| 2 | `untuned` | 7106; 557 | 0.75 | 0.027, 0.51 | 0.097, 0.67 | 33.5 | 135; 117 |
| 3 | `untuned`, degradations | 7102; 650 | **68.2** | 0.092, 7.1 | 0.13, 57.0 | 35.6 | 57; 41 |
| 4 | `untuned` without the option | 7103; 300 | 0.88 | 0.043, 1.03 | 0.16, 1.36 | 33.2 | 107; 107 |
| 5 | `operations` | 7104; 259 | **17.1** | 0.20, 9.4 | 0.17, 1.72 | 51.9 | 117; 79 |
| 6 | `untuned`, degradations again | 7107; 418 | **56.3** | 0.045, 1.02 | 0.19, 39.4 | 37.6 | 38; 37 |

Latencies include the faults. DuckDB covered only the first 340 to 420 million rows, which end with the first one to three faults of a run. Later answers were checked
for epochs that never go backwards, and the last for having every write. The option raised the workers' peak memory from 72 GiB (run 4) to 103 GiB (run 2, which was longer).

**Run 1 gives no figure for a fault.** Its 192 connections could not carry 5,000 reads/s once the probes started, and were 31 s behind after 90 s. Later its writes fell behind too. Its
faults gave 3 to 31 s for all views alike. `termflow.views` showed a median of 0.16 to 0.33 s throughout, and a maximum of 5.4 s after the loss of the coordinator leader.
The connection counts were those of the earlier runs. Whether contention or [the read's call to the leader](bugs/wrong-23-leases-trust-clocks.md) made them too few was not isolated.

## Silent losses and kills

Each cell is the worst staleness of affected views / of the others, in seconds. Run 2 has the option, and run 4 does not.

| Fault | Target | With the option | Median affected view | Without the option |
|---|---|---|---|---|
| A machine that leads nothing | 0.9 | 1.13 / 1.17; 1.09 / 0.94; 0.88 / 1.05 | 0.89; 0.73; 0.71 | 3.97 / 2.18 |
| A log leader's | 1.25 / 1 | 1.68 / 1.56; 1.20 / 1.11; 1.96 / 2.00 | 1.16; 1.05; 1.72 | 5.16 / **3.29** |
| The coordinator leader's | 1.25 / 1 | 2.65 / 2.51; 2.86 / 2.04; 2.42 / **3.04** | 2.14; 1.90; 1.73 | 3.91 / **3.44** |
| A frozen worker | 0.75; 2.25 without | **3.40** / 0.80; 0.83 / 0.93; 0.87 / 0.81 | 0.72; 0.83; 0.74 | 2.97 / 1.61; 3.84 / 1.52 |
| A killed worker | 0.6 | 0.96 / 1.59; 0.89 / 0.84; 0.96 / 1.02 | 0.87; 0.57; 0.84 | |

The coordinator leader's machine also led a log group, except in the first of its three losses with the option. The bold figures of other views **exceed the promised 2 s** over the steady p99.

| Step in run 2 | Time |
|---|---|
| From the fault to the first reset | 0.16 to 0.36 s; 0.68 to 0.86 s with the coordinator leader |
| From the loss of the coordinator leader to its successor | 0.38 to 0.44 s |
| Tasks by kind of recovery | 644 standby, 449 rollback, 30 checkpoint, 17 prepared move |

| Outlier | Cause in the logs |
|---|---|
| 3.40 s | The largest view lost a worker for the third time in 27 s. Its task of 294 MiB was restored from the checkpoint in 2.4 s, on a worker that had restarted 26 s earlier |
| 2.86 s; 2.42 s | Tasks of 73 and 16 MiB used no standby under the new leader, and were restored in 1.5 and 0.6 s |
| All views at 1.5 to 2.5 s after a leader's loss | Writes took up to 0.9 to 2.0 s, and their backlog lasted 4 to 5 s. In the first loss of the coordinator leader they took 2.0 s, although no log leader was lost |
| 3.04 s | A view of about 176 MiB without a reset, on machine 1, which lost up to 42% of its CPU time just then |
| 5.16 s without the option | The restore of 11 MiB took 2.2 s, although the task was busy for only 0.18 s |

In run 1, one of three losses of the coordinator leader caused no early move: the views left after 2.4 s, by the rule for all views. The log does not say which condition failed.

## Planned changes

From run 2, whose steady p99 was 0.75 s. T19 allows 0.3 s more.

| Change | Affected / others, s | |
|---|---|---|
| The three largest views change to 5 tasks | 0.84 / 0.92 | Met |
| A machine is drained | 0.95 / 0.85 | Met; 73 moves in 20 s did not finish it |
| SIGTERM of that machine's nodes, with 23 views left | 0.93 / 0.98 | Met |
| SIGTERM of the coordinator leader's machine, without a drain | 1.43 / 1.09 | **Missed** |

## Degraded machines

Each cell is the worst staleness of affected views / of the others, in seconds. T18 allows 1.5 s, and a p99 of 0.5 s from the fifth second. The number in parentheses is the run.

A figure in brackets began with writes that were already seconds behind, so it does not measure its fault.

| Fault | It leads nothing | It leads a log group | It leads the coordinators |
|---|---|---|---|
| Disk of 20 IOPS | Not run | 2.79 / 2.89 (3); [11.4 / 11.2] (3) | 2.43 / 3.04 (3) |
| Link of 10 Mbit/s | 2.76 / 2.62 (3); [17.2 / 9.5] (3) | Not run | **8.49 / 7.35** (3) |
| 20% packet loss | 1.85 / 1.21 (3) | [25.7 / 73.9] (3); [38.3 / 36.8] (6) | 4.09 / 3.34 (6); [- / 44.6] (3) |
| 4% of its CPU time | [54.2 / 54.2] (3); [16.6 / 9.4] (6) | 7.48 / 7.67 (3), during which that backlog began; [50.8 / 52.3] (6) | 5.99 / 4.37 (6); [74.2 / 69.6] (3) |
| Partition from one machine | 3.27 / 1.13 (6) | [58.3 / 70.9] (3) | [22.5 / 22.7] (3); [57.7 / 58.1] (6) |
| It receives nothing | [32.2 / 32.2] (3); [53.1 / 57.3] (6) | Not run | 3.51 / 2.95 (3) |
| It sends nothing | Not run | 3.28 / 2.79 (6); [66.6 / 66.5] (3) | Not run |

**No figure meets T18**, and the best p99 from the fifth second was 0.65 s. Views without a task on the machine exceeded run 2's steady p99 by **more than the promised 2 s** in eight of the faults without brackets.

The time until the views leave does not depend on the backlog of writes:

| Fault | First reset | Rule |
|---|---|---|
| It receives or sends nothing | Within about 0.3 s; 2.6 s for the coordinator leader | Early move; degraded host |
| Link of 10 Mbit/s | 0.3 and 0.5 s; 5.0 s for the coordinator leader | The same |
| 4% of its CPU time | 0.1 to 1.0 s for 10 to 39 views, and 2.2 to about 3 s for the rest, or for all on the coordinator leader | Early move, then degraded host |
| 20% packet loss | 3 to 11 s | Degraded host; never an early move |
| Partition between workers | 2.2 s | Broken link; the option does not shorten it |
| Partition of the coordinator or a log leader from one machine | 54 and 72 views moved early in run 3; none in run 6 | In one case the views left the machine that the leader could not reach |
| Disk of 20 IOPS | None | A leader resigns after about 0.5 to 0.8 s |

| Figure of run 3 | Cause in the logs |
|---|---|
| Disk, 2.89 s | The machine had become a log leader, and resigned after 0.5 s. Writes then stayed 1.5 to 2.2 s late for over 10 s; the new leader's machine had 48% steal time |
| Link, 2.76 s | The views left after 0.3 s and were at most 1.3 s stale. Writes stalled for 2.3 s only 4 s later, when a log server closed a connection to that machine |
| Link of the coordinator leader, 8.49 s | The successor led after 1.4 s. No view moved early, and the host was degraded after 5.0 s. Writes took 2.9 s at once |
| The two faults that followed, 11.4 and 17.2 s | Writes and reads were still 6 to 10 s behind. They were slow from that election on, while the new leader's machine had up to 39% steal time |
| Link, 17.2 s, of which 8.8 s was one reset | Four tasks failed after 2.5 to 7.1 s with `no reachable worker has checkpoint chunk`. **Two of each chunk's three holders were healthy**, and the failing worker was one of them in at least two cases. The next term restored each within 1.4 s. The cause is unknown |
| Packet loss, 1.85 s | No view moved early, and the host was degraded after 11 s |
| Nine later faults, 7.5 to 74 s | One frontend's machine had 60 to 67% steal time for 140 s, and writes fell up to 69 s behind. The median `staleness_ms` stayed under 0.3 s. One view was also up to 34 s behind by that column. Run 6 repeats these faults, with one partition on another kind of machine |

| Figure of run 6 | Cause in the logs |
|---|---|
| The first five faults | One frontend's machine had 53 to 63% steal time from second 40 to 220, and writes were 55 s behind before the first fault. They caught up at second 304 |
| Packet loss, 4.09 s | Both leaders resigned within 0.9 s, but the views stayed for 5.6 s. Writes took 2.3 s |
| 4% of the CPU time, 5.99 s | The views left after 2.6 s, and a task of 87 MiB was restored from its checkpoint in 2.4 s. Writes took up to 3.6 s. An automatic rebalance was moving other views |
| It sends nothing, 3.28 s | The views left after 0.2 s, and the log had a new leader after 0.5 s. Writes took 1.7 s |

During the last four faults, up to four other machines had 25 to 60% steal time. The write path has little reserve here: it recovers about 0.5 s of backlog per second.

## `operations`

Run 5 had the option. It reached 1.96 million events/s, with 39 cores in the workers and 19 GiB of state. The median `staleness_ms` was 0.21 to 0.45 s, but the
maximum was 4.5 s or more from the start, 49 s at second 180 and 38 s at the end. Seventeen views had a p99 over 15 s. Reads and writes were also seconds late at times, so every view's p99 was 2 s or more.

The stalest views are `body_type_usage`, `segment_flows_*`, and dependents of the heaviest ones, such as `driver_scores` and `truck_activity`. Their parallelism rose in 14 steps, the last
at second 195. Eight tasks did not suffice: the busiest view used only 1.4 cores, and the machines were 15 to 41% idle. What it waited for was not measured.

The faults were scheduled in advance, and ran in spite of the backlog: three kills gave 22.7, 23.1 and 5.5 s, and a silent loss 32.0 s.

## Resets without a fault

| Run | Resets | Circumstances |
|---|---|---|
| 1 | 32 early moves in the warm-up; 34 views left a degraded host | Both on machine 1, which had 55 to 65% steal time then. It was replaced after this run |
| 2 | 22 early moves off machine 2 | 2.3 s after one of its workers was killed, at about the time of its restart. Steal time was under 12%. **These views had no failed member**; the cause is unknown |
| 2 | 21 early moves off machine 8 | 14 s after the loss of another machine. Machine 8 averaged 16% steal time |
| 3 | 3 early moves off machine 2; 1 move off an overloaded worker | Machine 2 had about 25% steal time |
| 4 | None | No view had the option |
| 5 | 16 early moves and 31 views off degraded machine 1; 31 rebalances | In the overload |
| 6 | 19 early moves off three machines, 4 of them before the load; 18 moves of an automatic rebalance | 6 left a machine with 49% steal time, and 9 one with 35% |

Automatic changes of parallelism are not listed: one each in runs 1 and 2, five in run 3, 14 in run 5 and six in run 6. Run 1 also had requested rebalances.

## Not run

The reference views on 400 workers, with a reset storm, overlapping failures and a stall; degradations of 60 s; 15 minutes without a fault; and planned changes of a view of 10 GB.
