# Cores at the full load

## Problem

The full freight load should fit in 11 cores on 16 to 32 workers. It took 13.2 on 32 workers. On 16, a profile
of commit 078fbf1 showed 10.9: workers 6.2, frontends 2.1, log 2.0 and coordinators 0.7. No method had over 5%.

All runs are single runs on 16 of the 32 vCPUs of a VM. Other jobs used the rest, and steal time reached 10%.
From the second run on, unchanged code cost about 1.3 times more (COPY: 0.52 cores, then 0.70), and the full
load saturated the 16 vCPUs. Totals of different runs are therefore not comparable.

## Attempts

| Change | Before | After |
|---|---|---|
| One task for a view with a selective filter, once workers have 4 tasks each | Workers 2.31 cores, staleness p50 0.62 s | 2.25 cores, 0.34 s. Both versions ran at once on saturated vCPUs, with 150 views at 1 million events/s |
| A store with the deltas of 16 or more terms starts a sync for small deltas every 20 ms at most | `fdatasync` 0.12 cores | 0.06, with the row above, in the comparison below |
| Readers share a dense copy of the rows that an equality selects in a recent log block | Scans 1.12 cores at the full load | 0.91, in a run with similar contention. With half of the views, no gain: 0.30 and 0.29 |
| Coordinators use the workers' inlining limits | C2 0.28 and 0.21 cores | 0.07 and 0.09, in simultaneous runs |
| Fetched rows are decoded in batches of the operators' size | `Batch.slice` 0.05 cores | Below the 22 largest methods; not timed separately |
| Tasks cache their memory size; checkpoint bookkeeping has no scan of all writers | 0.08 and 0.09 cores | Not timed separately |
| Loops instead of streams when a lookup is bound and compiled | 0.05 cores | Not timed separately |
| The load generator binds lookup keys with their types | 13,200 writes/s by client threads | 8,400 |

The last row changes the measurement, not the engine. A read was meant to be one round trip, but `strace` showed
three for many lookups. With an untyped parameter, pgJDBC describes the statement, and if a column has no maximum
size it synchronizes before that statement and each later one. Earlier figures include that cost.

All changes together, with both versions at once on the same vCPUs (`--workers 4 --view-stride 4 --rate 500000
--read-rate 1250 --readers 32 --seconds 170 --warm-up 110 --seed 1`). Fixed costs weigh more here than at the full load.

| Version | Cores | Workers | Frontends | Log | Coordinators | Staleness p50, p99 |
|---|---|---|---|---|---|---|
| Before | 4.40 | 1.66 | 1.31 | 0.63 | 0.81 | 0.26, 0.73 s |
| After | 3.93 | 1.38 | 1.16 | 0.66 | 0.72 | 0.24, 0.65 s |

## The full load

These runs used `--workers 16 --rate 2000000 --readers 128`. The engine and the load generator saturated their 16 vCPUs
in all of them, so none shows that the target is met. Saturation also stretches epochs, which lowers their cost.

| Version | Measured seconds | Cores | Staleness p50, p99 | Write p99 |
|---|---|---|---|---|
| Single tasks, shared log rows and the smaller changes | 130 to 190 | 11.2 | 0.36, 1.15 s | 0.09 s |
| All changes | 180 to 240 | 12.9, at 1.9 million events/s | 2.8, 28 s | 19 s |
| All changes | 130 to 190 | 13.0 | 2.3, 8.1 s | 6.1 s |
| 078fbf1 | 50 to 90 | 13.7 | 19, 53 s | 31 s |
| All changes, directly afterwards | 50 to 90 | 13.3 | 12, 42 s | 20 s |

The second and third rows suggested a regression. In the last two the old version was worse, although it had kept up an
hour earlier, so the machine had become slower. The later changes were not compared with the first row in equal conditions.

## Wrong guesses and rejected options

- Sharing gathered columns was expected to remove most of the log's 0.5 to 0.6 cores of gathers. It removed about
  a third: each region still reads every cache line of a column once, and the filters on whole blocks remain.
- Giving all 240 regional views one task by `ALTER` could not be judged. That run was saturated (11.5 cores, p99 5.5 s).
- Merging the tasks of a running view would need no guess about its filter, but costs a reset without a fault. The
  initial choice needs none. It leaves out joins of streams, which cost ten times more per row.
- Longer epochs would save more, but add directly to the staleness after a failure.

## The old generation was never collected

No worker's GC log had a full collection, although heaps reached 2 GiB for 0.3 GiB of task state on average. A test
program with 30 MiB of live data confirmed that Java 25's serial collector expands the old generation up to `-Xmx`
(1 GiB) first. Workers promoted 0.5 MiB/s each at 500,000 events/s, and 4.4 when they had a backlog. Their maximums
of 6 GiB overlap, so a long run would exhaust the machine's memory.

`HeapGrowthLimiter` now calls `System.gc()` when the heap stays above its initial size plus twice the live data.

| Run | Full collections | Pause | Heap before; after |
|---|---|---|---|
| 64 workers on C1, 50 views, 1 million events/s, 170 s | 1 | 45 ms | 149; 37 MiB |
| 16 saturated workers, full load, three runs of 90 to 240 s | 7 to 14 | 0.13 to 1.0 s | 0.8 to 1.9; 0.3 to 1.1 GiB |

Young collections took up to 0.6 s in the saturated runs too. A run of an hour was not made. In the first run, four kills
gave a worst staleness of 0.50 s, and the 6 answers that were checked were right. One view reset without a fault; its
cause was not recorded.
