# Prepared replacements and planned moves

All runs are single runs on 4 cores of a shared machine, at load averages of 25 to 45.

## Problem

A planned change cost readers more than a kill, because the view stopped first and loaded afterwards.
After a change of parallelism, every new task read the whole checkpoint, and wrote its whole state in
its first epoch. The policy therefore raised the parallelism only in a view's first 600 epochs and up
to 64 MiB, and never lowered it. Tasks under 32 MiB had no standby, and a promotion or rollback linked
all rows of a `min`, `max` or top-N again.

## A change of parallelism

Only the last option was built.

| Option | Verdict |
|---|---|
| Run the new tasks as a second subgraph, and switch when it has caught up | Two terms of one view would run at once, which every fence forbids, and the input would be processed twice |
| Fixed key groups, each with its own chain | Changes the stored format, and multiplies the tables and chunks of every task for a rare event |
| Keep copies of the old tasks' tables, and move the changed rows | Needs the old tasks' state a second time, and the first epoch would still write everything |
| Rewrite the old chunks into chunks of the new task | A section of whole rows has the partition columns, and the others address rows by id. A map of row ids is the only extra state. The output is both what the standby applies and the task's own chain |

- The prepared chain is named by the next term, which a failure could start with other content. Its
  sequence numbers therefore start above 2^62, at a value that only one move uses.
- Rows without partition columns can be on any task, so equal ones are merged by weight.
- A wrong guess: a task would need only the old tasks whose hash range overlaps its own. The table of
  failing rows is collected on task 0 from all tasks, so task 0 reads every chain.
- In the simulation, the copies first shared their connections with barriers and deltas. They now
  have their own. The sweep also rewrote 64 rows at a time, which was 3 MB of wide rows, and made a
  view 0.79 s stale at 8 MB/s without any move; it now rewrites single rows. Neither gain was isolated.

The table has the worst staleness of one view of 2 tasks on 5 workers, with 50,000 rows/s and a read
every 10 ms. Without a change it is 0.37 to 0.42 s. Workers had `-Xmx2g -Xms2g -Xmn64m`.

| View | Change | Before | After |
|---|---|---|---|
| Sums of 6 million keys, 650 MiB | 2 to 4 tasks | 4.33 s | 0.61, 0.70, 0.67 s |
| | 4 to 2 tasks | 4.31 s | 0.74, 0.54, 0.48 s |
| | Drain | 1.68 s | 0.39 s |
| Top 10 of 3 million sums in 100 groups, 550 MiB | 2 to 3 tasks | 5.23 s | 0.49 s |
| | `RESET`, by rollback | 0.59 s | 0.39 s |
| | Two kills | 0.67, 0.67 s | 0.58, 0.50 s |
| `min` of the same, 470 MiB | 2 to 3 tasks | 3.57 s | 0.60 s |
| | `RESET` | 0.43 s | 0.39 s |
| | Two kills | 0.74, 0.59 s | 0.67, 0.40 s |

The preparation took 2 to 4 s, and the change of term 40 to 260 ms. Most of the remaining delay is
young collections of 100 to 280 ms, which copy the pages that a worker has just loaded. With a young
generation of 400 MiB they took up to 970 ms, and the worst staleness was 0.6 to 1.2 s. States of
10 GB were not measured.

## Derived orders

Checkpointing the links of a heap would write several rows for each changed one. Instead, the code
that overwrites rows for a standby or a rollback reports them to a `DerivedIndex`, which outlives its
operator. Deletions are applied at once. Insertions wait until all tables are at the end of one epoch,
because a value can arrive before its group. The `RESET` and kill rows above show its gain, but compare two
versions that also differ in their state tables.

The candidates of `TopCandidates` are still chosen by one scan of the groups in a term's first epoch.

## A standby for every task

`bin/termflow-bench --workers 10 --coordinators 1 --frontends 1 --view-stride 10 --rate 300000
--read-rate 300 --seconds 110 --warm-up 45 --kills 4` runs 30 views with 145 MiB of state.

| Standbys | Worst staleness by kill | Workers' cores | Coordinator's cores | Steady p99 |
|---|---|---|---|---|
| From 32 MiB | 0.49, 0.79, 0.87, 0.93 s | 0.80 | 0.14 | 0.321 s |
| For every task | 0.46, 0.40, 0.44, 0.45 s | 0.88 | 0.15 | 0.324 s |

The memory cost is a second copy of the state. The heaps had a fixed size, so the resident memory
shows no difference. `-Dtermflow.standby.mib=32` restores the first row. The cost on 400 workers, where
wake-ups and compilation dominate, was not measured.

After a kill, the new standbys were loaded within 1.1 s. One of 113 to 227 MiB takes 1 to 4 s, and a
second failure in that time waits for the rest of the load. A second standby would close that gap for
a third copy in memory, and was not built.

## The default, at the full load

Standbys for every task were chosen from 30 views on 10 workers, and a young generation of 64 MiB from a
similarly small run. With both, commit `9d3a6adc` ran alternately with `1c89524` on 32 vCPUs: 300 views,
16 workers, 2 million events/s, 75 s with a warm-up of 45 s and two kills.

| Commit | Cores | Worker cores | Worst staleness after a kill |
|---|---|---|---|
| `1c89524` | 12.1, 12.7, 10.8 | 7.2, 7.5, 6.3 | 1.3, 2.3, 1.7 s |
| `9d3a6adc` | 17.1, 16.6, 15.4 | 10.8, 10.9, 10.2 | 16.0, 6.7, 1.4 s |

Both defaults therefore went back to those of the release, 32 MiB and 384 MiB. An attempt to separate their
shares ran beside the test suite, at a load average of 49 to 65, and is no measurement: with the small young
generation alone a kill cost 23 s, and with neither change 4 s.

With the old defaults, `48b3cf43` still took 9.0 and 7.4 worker cores against 7.5 and 6.9, and a kill cost 6.9 and
2.0 s against 3.1 and 1.3 s, on a noisy host. Untested suspects: two tasks for views that had one, the larger
deltas of packed panes, and a scheduler that runs a recovering task last because it is the busiest.
[recovery-after-a-kill.md](recovery-after-a-kill.md) has the causes.
The causes of the CPU time are in [worker-profile.md](worker-profile.md#the-regression).
