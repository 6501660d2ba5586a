# Measurements of earlier commits

These describe the commits that they name, with the targets of that time. [docs/performance.md](../docs/performance.md) has the current figures.

The full load is 300 freight views, 2 million events/s through `COPY` and 5,000 reads/s, with default
settings, metrics and the dashboard on. [benchmark.md](../docs/benchmark.md) defines the method and the measures.

The machine is a 32-vCPU AMD EPYC virtual machine with 125 GiB of memory and one disk. It also runs
the load generator, whose 2 cores are not counted. Its host is shared, and its speed varies between runs.
Each figure is one run, unless it has a range. No answer that was compared with DuckDB was wrong; runs without
that check say so. Memory before `d9b86584` omits the log server's heap.
[The journal](full-load-results.md#earlier-runs) has earlier runs, and
[scaling.md](earlier-runs-on-large-clusters.md) has the runs with 3,000 views and with 10 million events/s.

## Worker kills on 400 workers

```sh
bin/termflow-bench --workers 400 --rate 2000000 --seconds 150 --warm-up 110 --kills 3 --readers 128 --samples 3 --check-seconds 10
```

The second release and `ad32f2ad` ran alternately. Each cell has the three runs.

| | `6d0b823e` | `ad32f2ad` |
|---|---|---|
| Steady staleness, p99, s | 0.34, 0.34, 0.34 | 0.40, 0.35, 0.36 |
| Affected views: worst staleness of the three kills, s | 0.92, 0.55, 0.46 | 0.83, 0.90, 1.27 |
| Other views: worst extra staleness, s | 0.05, 0.16, 0.16 | 0.58, 0.18, 0.59 |
| Read latency, p99, ms | 19, 12, 10 | 25, 20, 23 |
| Write latency, p99, ms | 28, 22, 23 | 57, 51, 57 |
| CPU time of the whole run, s | 5,593, 4,832, 4,768 | 5,248, 5,146, 5,230 |
| Time that the vCPUs waited for their host, s | 21, 8, 2 | 5, 2, 2 |
| Resets without a fault, planned moves included | 1, 1, 1 | 2, 1, 1 |
| Other views reset during a kill | 0, 0, 0 | 0, 0, 0 |
| Answers checked | 5, 7, 13 | 12, 8, 12 |

The figures vary between sets of runs, for a cause that has not been isolated: `184e9c86`, which differs only in fixes that do not aim at this load,
delayed other views by up to **2.36 s** and affected ones by up to **4.02 s**.
No read failed, and no checked answer was wrong. Unlike in `6d0b823e`, every read
[asks the coordinator leader](bugs/wrong-23-leases-trust-clocks.md), and a write to a single log server
[waits for the coordinator](bugs/loss-14-older-copy-of-single-node.md).

One pair of runs had `--seconds 230 --scenario overlap,storm,stall --stall-seconds 30` instead of the kills. No read failed,
no view without a failed member was reset during a fault, and **both exceed the promised 2 s**. Both runs waited long for their host, and neither kept up well without faults.

| | `6d0b823e` | `378ee5a2` |
|---|---|---|
| Steady staleness, p99, s | 1.12 | 2.01 |
| Other views: extra staleness, p99 and worst, s | 5.90, **13.4** | 0.51, **2.57** |
| Fresh after the storm, and after overlapping failures, s | **22.3**, 1.09 | **13.4**, 0.86 |
| Read latency, p99, ms | **4,600** | **466** |
| Write latency, p99, ms | 79 | **1,918** |
| Achieved share of the event rate | 1.00 | **0.98** |
| Time that the vCPUs waited for their host, s | 225 | 201 |
| Answers checked, none wrong | 73 | 83 |

All other figures on this page, and in [scaling.md](earlier-runs-on-large-clusters.md) and [comparison.md](../docs/comparison.md), precede those two changes. They also precede the present
[failure detection](../docs/internals/recovery.md#failure-detection), which takes about a second longer for a silent failure.

## Against the first release

Commit `dfea92e3` ran alternately with `1c89524`, to which only the benchmark's new workloads and `termflow.view_usage`
were added. Figures are the median and range of three runs. Both workloads ran at once, on 16 vCPUs each.

```sh
bin/termflow-bench --built-in WORKLOAD --view-stride 3 --workers 8 --rate 250000 --read-rate 1600 --seconds 115 --warm-up 90
```

| Views | Commit | Cores | Worker cores | State, MiB | Steady p99, s |
|---|---|---|---|---|---|
| 113 of `holdout` | `1c89524` | 7.6 (7.4-7.7) | 6.07 (5.90-6.07) | 5,787 (5,726-5,963) | 0.76 (0.63-1.46) |
| | `dfea92e3` | 3.3 (3.2-3.4) | 1.84 (1.76-1.86) | 780 (773-785) | 0.34 (0.34-0.34) |
| 111 of `untuned` | `1c89524` | 4.2 (4.2-4.9) | 2.69 (2.68-3.19) | 2,495 (2,489-2,507) | 0.59 (0.50-0.59) |
| | `dfea92e3` | 2.7 (2.6-2.8) | 1.26 (1.19-1.27) | 727 (723-729) | 0.35 (0.35-0.35) |

The longest windows were not full. Each run checked 82 to 98 answers. This command and those for `d40b5397` and
`d9b86584` below also had `--readers 128 --samples 3`, and a `--check-seconds` of 8 or 15.
The reference views have no such comparison: the host withheld a third of the vCPUs, and both commits fell behind.

## Targets

`8137fac` and `078fbf1` precede the first release; those figures have not been measured again.

| # | Measure | Target | Measured | |
|---|---|---|---|---|
| T1 | Worst staleness after a [worker kill](#worker-kills-on-400-workers) | 0.5 s | See above | **Missed** |
| T2 | The same after a worker freezes | 1 s | 1.11 s on [12 machines](#separate-machines); 1.12 s on one (`8137fac`) | **Missed** |
| T3 | Extra staleness of other views: p99, worst | 0.25 s, 2 s | At most 0.04 s; see above | Met; **missed** by `184e9c86` |
| T4 | Views reset by one worker's death | 8 | 2 | Met |
| T5 | Steady staleness, p99 | 0.5 s | See above | Met; **missed** by `184e9c86` |
| T6 | Read and write latency, p99; failed reads | 20 ms, 100 ms; 0 | See above | **Missed** for reads |
| T7 | [Cores](#cost-on-16-workers) on 16 workers | 6 | 8.3 | **Missed** |
| | Times fewer cores than [Flink](../docs/comparison.md) | 5 | 3.6 at 750,000 events/s | **Missed** |
| T8 | Catch-up speed, times the input rate | 5 | 27.5 or more, for three views (`078fbf1`) | Met; 2.7 on saturated cores |
| T9 | Reset storm: stale requests refused; fresh after | 5,000; 2 s | 6,073; 1.61 s (`8137fac`) | Met; 3.9 s in an earlier run |
| T10 | Overlapping failures: fresh after | 3 s | 1.11 s (`8137fac`) | Met |
| T11 | One view stalled or slow for 60 s: extra staleness of the others; memory growth | As T3; bounded | At most 0.22 s and 0.99 s; 0.3% (`8137fac`) | Met |
| T12 | [Coordinator or log leader lost](#other-faults-on-400-workers): resets; extra staleness | 0; 2 s | 0; 13.2 s (`d40b5397`) | **Missed** on one machine; at most 1.93 s on nine |
| T13 | Worst staleness with [10 MB, 1 GB and 10 GB](#recovery-against-state-size) on the failed worker | 0.75 s | 0.46 s, 0.40 s, 0.40 s | Met in one run each |
| T14 | [One hour](#one-hour): resets; memory and disk | 0; level | 32 during an overload, then 0; level in the workers (45 minutes, `017ba1f8`) | **Missed** |
| T15 | [25 machines](#separate-machines), one lost: affected views; steady p99 | 1.25 s; 0.5 s | 1.18 to 1.90 s; 0.67 s (`8ab31560`) | **Missed** |
| T16 | [10 million events/s](earlier-runs-on-large-clusters.md#full-runs): after a kill; steady p99 | 1 s; 0.5 s | 0.76 s; 0.47 s | Met in one run, with parallelism set by hand |
| | [3,000 views](earlier-runs-on-large-clusters.md#more-views) | The same | 1.4 s; 0.70 s (first release). Reads fell 29 s behind on `d9b86584` | **Missed** |
| T17 | [One of 12 machines](#separate-machines) lost; if it led a group | 1.25 s; 1.5 s | 1.36 s; 1.46 s. `untuned`: 1.39 s; 3.53 s | **Missed** |
| T18 | [One of 12 machines](#separate-machines) degraded | 2 s | 0.72 to 12.6 s. `untuned`: 1.37 to 4.67 s | **Missed** |
| T19 | [Rescaling and draining](#separate-machines) | 0.3 s extra | 0.62 s in all. `untuned`: 0.90 s | **Missed** on `untuned`; not run at 10 GB |
| T20 | [Untuned views](#untuned-views): after a kill; steady p99; each view's own p99 | 0.75 s; 0.5 s; 1 s | 0.76 s; 0.40 s; not recorded, on [12 machines](earlier-runs-on-large-clusters.md#full-runs). On one, see below | **Missed** |
| | Worker cores and state [against `1c89524`](#against-the-first-release) | 0.33, 0.25 | `untuned`: 0.47, 0.29. `holdout`: 0.30, 0.13 | **Missed**; met on `holdout` |
| T21 | [Resident memory of workers](worker-memory-and-disk.md) | About 970 MiB in that run | 2,000 MiB | **Missed** |
| T22 | [State of 10 times the memory](state-larger-than-memory.md): after a kill; steady p99 | 0.75 s; 0.5 s | 0.48 to 1.34 s; 0.62 to 1.16 s | **Missed** |
| T23 | [Overload](worker-memory-and-disk.md): process exits; p99 of light views | 0; 0.5 s | 0; 0.92 s | **Missed** |
| T24 | [One log group](earlier-runs-on-large-clusters.md#one-log-group) at 70% of its limit: write p99 | 100 ms | Under it in 3 of 8 intervals | **Missed** |
| T25 | [Indexed reads](../docs/indexes.md) of 10 million rows, against PostgreSQL | The same by key; half otherwise | By key 15,700/s against 78,700; ranges 11,400 against 33,900; one run of 3 s. One of seven kills delayed them by 4.2 s | **Missed** |
| T26 | [10,000 subscribers](shared-subscriptions.md) on 4 cores: lag, p99 | 0.25 s | 0.44 to 1.38 s in three runs, before a later optimization | **Missed** |
| T27 | [A table of 50 million keys](keyed-table-index.md): upserts/s; reads/s; first write after a leader's death | 500,000; 50,000; 1.5 s | 280,000; 38,400; 0.59 s, in one run. After a restart of all nodes, 24 s | **Missed**; the last is met |
| T30 | Changes/s within 0.5 s at p99: [Kafka sink](../docs/sinks.md#rate-and-memory); PostgreSQL sink; [PostgreSQL source](../docs/postgres-source.md) | 500,000; 100,000; 100,000 | 0.52 s; falls behind; 0.42 s, in one run each | **Missed**; met for the source |

## Other faults on 400 workers

```sh
bin/termflow-bench --workers 400 --rate 2000000 --seconds 560 --readers 128 --scenario freeze,overlap,storm,stall,slow
bin/termflow-bench --workers 400 --rate 2000000 --seconds 260 --warm-up 110 --readers 128 --scenario catch-up,slow,catch-up --stall-seconds 30
bin/termflow-bench --workers 400 --rate 2000000 --seconds 255 --warm-up 180 --readers 128 --scenario coordinator-kill,log-kill,coordinator-freeze,log-freeze
```

The first command gives T2 and T9 to T11, on commit `8137fac`, and checked 84 answers. The view that was stalled for 60 s
was fresh 0.37 s after its release. Workers refuse stale requests without a message to the coordinator;
that part of T9 follows from the design, and is not measured. The second gives T8.

An earlier run of commit `6e4ffb0`, with a warm-up of 110 s in which views were still being divided, had
1.22 s for T2, 3.88 s for T9 and 2.40 s for T10. A storm that also gives 100 views five tasks each
overloads the machine: they were fresh only after 76 s.

The third command gives T12, on commit `d40b5397`, with three log replicas that share the one disk:

| Steady p99, worst | Coordinator killed | Log leader killed | Coordinator frozen | Log leader frozen | Cores | Answers checked |
|---|---|---|---|---|---|---|
| **2.4, 17 s** | **2.6 s** | **5.2 s** | **8.3 s** | **13.2 s** | 23.8 | 6 |

The fault columns are the worst staleness minus the steady p99. The heaviest view was up to 20 s behind in the
warm-up, so they include overload. No fault reset a view or failed a read; two resets raised a view's parallelism.
Commit `8137fac` met T12 at 1.5 million events/s.

One run of `d9b86584` had the 400 workers on nine [separate machines](#separate-machines), with three log groups, a warm-up
of 180 s and a steady p99 of 0.41 s. No read failed, and 86 answers were checked.

| Coordinator killed | Log leader killed | Coordinator frozen | Log leader frozen |
|---|---|---|---|
| 1.38, 0.83, 1.93 s | 1.49, 0.98, 1.01 s | 0.80, 0.99, 1.21 s | 0.57, 0.58, 0.57 s |

Eleven of these periods had no reset. In the one with 1.93 s, **85 views left another machine** 13 s after the kill,
because its pings were up to 0.4 s overdue.

## One hour

```sh
bin/termflow-bench --workers 400 --rate 2000000 --seconds 3060 --readers 128
```

This run of commit `017ba1f8` was stopped after 45 minutes, so it checked no answers. Other programs used up to
7 of the vCPUs at first. From minute 3 to 19 the heaviest views were minutes behind, and there were 32 resets: 25
rebalances, 5 changes of parallelism and 2 false suspicions of a link. There was none afterwards.

| About minute | 5 | 15 | 20 | 30 | 38 | 45 |
|---|---|---|---|---|---|---|
| Resident memory of the workers, GiB | 63.7 | 71.0 | 70.4 | 70.9 | 71.0 | 70.9 |
| Of all nodes, without the log server's heap | 67.9 | 75.6 | 75.2 | 76.2 | 76.6 | 76.9 |
| Disk, GiB | 13.2 | 22.4 | 16.1 | 16.9 | 17.0 | 17.0 |

The views' state stayed at about 3.8 GiB. The coordinators still grew by 37 MiB per minute together, and the
frontends by 12.

## Untuned views

```sh
bin/termflow-bench --built-in examples --workers 24 --rate 2000000 --seconds 190 --warm-up 140
bin/termflow-bench --built-in untuned --workers 24 --rate 2000000 --seconds 110 --warm-up 70 --kills 2 --readers 128 --samples 2 --check-seconds 6
```

On commit `d40b5397`, the twelve examples took 4.5 cores and 2.5 GiB of state. The worst view's p99 was 0.42 s,
and 15 answers were checked.

The 300 views of `untuned` ran three times on `9ed61b1f`, and later twice on `4aa772ab`, with four kills each. The runs were not alternated, and the longer windows were not full.

| | `9ed61b1f` | `4aa772ab` | The same, on a contended host |
|---|---|---|---|
| Steady staleness, p99, s | 9.6, 8.3, 13.3 | 0.44 | **2.79** |
| Worst staleness after a kill, s | 10.8, 17.2, 13.8 | **0.62 to 0.77** | **1.11 to 4.50** |
| Time that the vCPUs waited for their host, s | 46, 2, 12 | 33 | 194 |

`9ed61b1f` reached only 1.6 to 1.8 million events/s, on 18 to 21 cores. One run of `1327784d` without kills took **15.5** cores at the full rate. On the contended host, views without a failed member were up to **7.8 s** stale.
One machine does **not sustain** `holdout` or `operations` at this rate: 52 and 61 of their views were over 1 s stale, and the stalest 71 and 95 s. [The journal](numbered-text-and-keyed-results.md) has those runs.

## Cost on 16 workers

`bin/termflow-bench --workers 16 --rate 2000000` took 8.3 cores, 4.7 of them in workers, just before commit `d14d257e`.
`1c89524` took 9.5 and 5.6. That is one pair of runs, from second 60 to 110, with one coordinator, one frontend and no answer check.

### Each stage against its limit

The limits are estimates from measured unit costs. The profile is of 16 workers at commit `97e8928`, on
16 saturated vCPUs, so it totals more than the figure above.
[roofline.md](roofline.md) has the derivations.

| Stage | Limit, cores | Profile, cores | Main cause of the gap |
|---|---|---|---|
| Ingest | 0.09 | 0.89 | Numbers and timestamps are parsed without SIMD |
| Log append | 0.02 | 0.43 | Page cache allocation, and syncs |
| Scan and fan-out | 0.37 | 2.36 | A byte is copied 7 times on its way to a task |
| Operators | 0.90 | 2.30 | State is cold in every epoch, and changed rows are saved for readers and rollback |
| Exchange | 0.03 | 0.20 | Separate passes to partition, gather and encode |
| Checkpoint bytes and standbys | 0.04 | 0.79 | Changed rows are gathered from cold pages, and applied again on a standby |
| Syncs | 0.03 | 0.18 | Frequent syncs keep staleness low |
| Wake-ups and messages | 0.69 | 1.50 | Exchanges add messages, and codecs run with cold caches |
| Reads | 0.58 | 2.15 | Two in five reads miss the cache and need a worker |
| Coordinators | 0.09 | 0.55 | Raft passes each entry through several threads on 3 nodes |
| Compilers and collectors | 0 | 0.82 | 22 JVMs |
| Total | 2.8 | 12.2 | |

## Separate machines

These are 8-vCPU machines on [a slow network](earlier-runs-on-large-clusters.md#hardware), whose processors differ by up to a factor
of 2. Twelve run 6 workers and a log server each (four groups), and three of them also a coordinator. Three more
run the frontends and the load: 2 million events/s and 5,000 reads/s. The steady p99 is 0.38 to 0.49 s, on 20 to
23 cores for the reference views and 34 for `untuned`.

```sh
bin/termflow-bench --connect FRONTENDS --load-machines 3 --load-machine-index I --built-in freight \
  --rate 2000000 --seconds 300 --warm-up 100 --readers 192 --writers 60 --partitions 4 \
  --retention '30 seconds' --fault-file faults.txt
```

Each figure is the worst staleness of any view during one fault, in seconds: reference / `untuned`. They are all
the faults of five runs, on commits from just before `f6d8da61` to `39bb606b`. Faults began after 70 to 100 s, before the longest
windows were full, and lasted 5 to 13 s. A star marks a cause that was [corrected afterwards](failover-on-a-rack.md#outliers).

| Fault of one machine | Target | It leads nothing | It leads a log group | It leads the coordinators |
|---|---|---|---|---|
| Silent loss | 1.25; 1.5 with a leader | 1.24, 1.36 / 1.39 | 1.26, 1.22 / 2.09, 2.22 | 1.46, 1.31 / 3.53\*, 2.72 |
| Disk of 20 IOPS | 2 | 0.72 / - | 1.19 / - | 1.16 / - |
| Link of 10 Mbit/s | 2 | 0.85 without tasks, for 60 s / 2.07 | 2.28 / 2.16 | 3.52\*, 12.6\*, 1.84, 1.43 / 4.30, 4.67 |
| 20% packet loss | 2 | - / 1.86 | 1.15 / 2.03 | 1.18 / 1.42 |
| 4% of its CPU time | 2 | 1.33 / 2.78 | 1.83 / - | 1.22 / 1.37 |
| Partition from one machine | 2 | - / 1.86 | 1.70 / - | 1.11 / - |
| It receives nothing | 2 | - | - / 1.48 | 3.34\* / - |

| Other event | Target | Affected views |
|---|---|---|
| One worker is frozen | 1 | 1.11 / 1.29 |
| The three largest views change to 5 tasks | 0.3 extra | 0.62 / 0.90 |
| A machine is drained | 0.3 extra | 0.57 / 0.82 |

No read failed, and no fault reset a view without a task on its machine, although an automatic rebalance
moved nine during the fault of 60 s. With the slow link on the coordinator
leader's machine, such views of `untuned` were 2.8 and 3.2 s stale, which **exceeds the promised 2 s of extra delay**.
These runs checked that epochs never go backwards and that the last one has every write, but compared no rows
with DuckDB. A run with six such faults at 100,000 events/s compared 551 answers, and none was wrong.

One run of `8ab31560` had 25 machines with 16 workers each, on 30 cores, with a steady p99 of 0.67 s just after
its warm-up of 150 s:

| Silent loss of | Views affected | Their median and worst staleness | Worst of the others |
|---|---|---|---|
| A machine that leads nothing | 30; 33 | 1.09, 1.39 s; 0.99, 1.52 s | 0.81 s; 0.83 s |
| A log leader's machine | 25 | 1.01, 1.18 s | 0.98 s |
| The coordinator leader's machine | 24 | 1.30, 1.90 s | 1.65 s |

## Recovery against state size

The `ledger` workload runs one view at 50,000 events/s, here with all nodes on 8 vCPUs.
[benchmark.md](../docs/benchmark.md#further-workloads) has the commands, and [the journal](recovery-after-a-kill.md) the commits.
The worst staleness after a kill was 0.31 to 0.46 s with 10 MB on the failed worker, 0.37 to 0.40 s with 1 GB, and
0.40 s with 10 GB. Answers were checked at 10 MB only. The larger two recover from a standby, which costs a second copy of the state.

## Other workloads and interfaces

`storefront` has text keys, one tenant with 80% of the rows, and 23 million groups at size 10. On 8 workers
at 200,000 events/s (commit `6e4ffb0`), its steady p99 was 0.47 s on 3.8 cores. Two views were
divided during the run, and were up to 8.3 s stale meanwhile.

`bin/termflow-workload interfaces --size 10` uses one connection and a new cluster on 12 vCPUs:

| Operation | Rate |
|---|---|
| `INSERT`, one row and one durable write each | 243 rows/s |
| `INSERT`, JDBC batches: with autocommit; in transactions | 16,000; 33,000 rows/s |
| `COPY FROM`: text, CSV, binary | 2.3, 3.0, 2.7 million rows/s |
| A new view over a backlog of 15 million rows: 1,000 groups; one group per row | 6.3; 1.5 million rows/s |
| `COPY TO`; `SELECT *` with a fetch size | 2.9 to 3.2; 4.0 million rows/s |
| The first 100 lookups by key in a view of 15 million rows | 9 ms each |
