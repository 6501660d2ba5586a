# Memory and disk budgets of a worker

## Problem

In release 1c89524, one failure could end healthy workers.

| Situation | Result |
|---|---|
| 120 views at 55% of six 400 MB heaps; two workers killed under reads | The other four exited with `OutOfMemoryError` |
| 22 views with 30 MB of state, each reset four times a second | Workers exited; up to 198 old tasks were still live |
| Small views created beside a large one | The large one was suspended, because the largest task was evicted |
| One of three workers down for 2 s | Three tasks were merged into two that did not fit, and the view stayed suspended |
| Workers and a log server on one 8 GiB disk | Checkpoints filled it, and writes were refused |

The placement only preferred workers with room. A worker measured its tasks after they had grown, and
did not count restores, fetched input or most retired tasks. A result load that fell out of the cache
of 32 went on loading uncounted.

## Decisions

**Reserve first.** A task reserves its committed size before it restores. A fetch reserves the size of
the previous response, and waits if that does not fit. Fetches under 256 KiB never wait, so a light
view is not queued behind those that catch up. One waiting fetch is granted every 250 ms in any case:
stalled views could otherwise hold all buffers, and one view would wait for another.

**Who is evicted.**

| Option | Why not |
|---|---|
| The largest task | The original fault: it is usually the oldest and most important view |
| The task whose step crossed the limit | A runaway view fills 99.9%, and another crosses with 4 KiB |
| The newest task | Every recent small view is evicted before a runaway one |
| **The largest recent growth** | Chosen. It counts from the arrival of the newest view, and decays over 20 s |

Only the first and the last were run; the other two fail on the cases named.

**A view without room is `SUSPENDED`, not `RESETTING`.** `FLUSH` then does not hang, `CREATE` fails with
a cause, and readers get a warning. The placement record may resume such a view, so no stored format
changed.

**Disk.** A fixed quota per worker cannot protect a log on the same file system, because a worker does
not know how many others share it. A reserve of free space does. Refusing every write inside the
reserve would stop all views, also when the log has filled the disk itself and only commits can free
it. So each view may keep the space that it had when the shortage began.

**Holders without space.** One run with a full disk left a view `RESETTING` in term 7. `FullDiskTest` reproduced
that in 6 of 18 combinations: all those in which the task's own disk accepted a delta and too few others did. The
upload retried for ever, and reported progress. After 30 s the task blamed its own worker, and the next term did the
same. A refusal by too many candidates is now a capacity failure, which suspends the view, and substitute holders are
chosen among the workers with space. Committing with fewer copies was rejected: state must survive the loss of two
failure domains. The test keeps 6 of the combinations; all 18 passed.

**Room for a lost failure domain** could not be a hard rule on memory: the first case above would
refuse views at 51% of the heaps, and two workers could use only half of theirs. With spilling, it is
a rule on memory and disk together.

**Moves to a worker that returns** start after 30 s without a change of any node. Moving at once would
reset views that the failure did not touch, and a worker that keeps crashing would take a new set of
views with it each time. The first version evened out task counts with any view. The audit on separate
machines rejected it: views that no failure had touched lost their term. A returned worker now gets only
displaced views.

## Results

One run each, with all nodes on 4 cores of a shared machine and workers of 400 MB.

| Case | Result |
|---|---|
| The first case, before state could spill | No exit. 14 of 120 views were suspended, and resumed when the workers returned |
| 120 rounds of 22 resets in 30 s | No exit; none of 2,988 reads failed |
| 20 small views beside a large one | The large one kept running; the last small ones failed at `CREATE` |
| An unbounded view on three workers with `--disk 1g` | Suspended at 928 MiB of state. The two sampled light views kept their term, and all four had a p99 of 0.57 s |
| Two of six workers return after 20 s | 36 or 37 tasks on each of the six, 55 s later |
| Two of six workers killed, with 1,135 MiB of state (78% of the limit), before the scheduler change below | No exit and no failed read. Light views: p99 1.41 s in the first 5 s, 0.76 s in the next 15 s |

The first case failed again once state could spill and every task had a standby: standbys and result
loads were admitted at a 64th of their size, and all six workers exited. Standbys under 32 MiB now exist
only while nothing spills, except for one per worker, and a load reserves for its chunks. The two changes were tested together; all
120 views then kept running.

An audit then ended workers of 160 MB with 31 spilled views, a kill and a series of resets. Heap dumps showed 19 to
47 MB of copies of spilled segments within one step, and 27 MB of work arrays of 54 current and retired tasks. The copies
are now bounded, the pool leaves 512 KiB to each task, and a full pool closes retired states. The script then exhausted no heap.

## Light views beside overloaded ones

Two workers ran four light views and eight joins whose input far exceeded their speed, for 40 s.

| Version | Staleness of the light views: p50, p99 |
|---|---|
| Without the overload | 0.14 s, 0.32 s |
| Slices in turn | 0.74 s, 1.44 s |
| The job with the lowest recent usage first | 0.28 s, 0.80 s |
| The same, with deltas uploaded in parts and a smaller buffer pool | 0.28 s, 0.60 s |

An epoch wakes its task several times, and each time it waited for a slice of every heavy view. What
remained, against a target of 0.5 s, coincided with 148 full collections, those inspected of 60 to 120 ms:
300 MB were live in an old generation of 320 MB.

A heavier overload on 8 vCPUs had eight spilling `ledger` views, which ended 58 s behind after 70 s, on two workers of
400 MB. No node exited, no view was reset and no read failed. The light views had a p50 of 0.25 s and a p99 of 0.92 s.
Collections took 14% of the workers' time, and the full ones 106 ms each. In the simulator, which has no collector,
light views stay under 0.5 s (`MemoryPressureTest`).

The rule that gave one task to a view with a filter `column = constant` is gone. It had saved 3% of the
worker cores on the reference workload ([cores-at-full-load.md](cores-at-full-load.md)). Merging light
views by their measured cost would regain that, but would reset most views of a healthy cluster.

## Resident memory

Three workers, 100 reference views, 400,000 events/s for 90 s, about 670 MiB of state; the target is
about 1,170 MiB. One run each with its own seed, on a machine whose load varied.

| Collector | Resident | Worker cores | Longest pause | Staleness p99 |
|---|---|---|---|---|
| Serial, young generation of 384 MiB (the release's) | 2,319 MiB | 0.87 | 677 ms | 0.34 s |
| Serial, 32 MiB | 2,036 MiB | 0.91 | 120 ms | 0.33 s |
| G1, 48 MiB, periodic collections | 1,617 MiB | 0.93 | 290 ms | 0.37 s |
| **Serial, 64 MiB of which half are survivor spaces, native heap trimmed** | 1,437 MiB | 0.92 | 286 ms | 0.35 s |
| The same on a later commit, with 778 MiB of state and a busier machine | 1,723 MiB | 1.16 | 381 ms | 0.43 s |

A small young generation alone gained little: the old generation filled with garbage, 449 MB for 252 MB
of live data. The target is missed because that garbage is collected only when it equals the live data;
collecting sooner means more full pauses. Running two variants at once on the same 4 cores saturated
them, and gave no usable figure.

The release's young generation became the default again ([prepared-replacements.md](prepared-replacements.md)). The same
load on 8 vCPUs of its own has about 480 MiB of state and one standby, for a target of about 970 MiB:

| Setting | Resident | Worker cores | Longest young collection | Staleness p99 |
|---|---|---|---|---|
| **Default** | 2,000 MiB | 0.83 | 355 ms | 0.34 s |
| Heaps of 450 MiB | 1,351 MiB | 0.74 | 56 ms | 0.35 s |
| ZGC with a soft limit of 300 MiB | Not measured: the benchmark omits its shared mapping | 2.11 | | 0.32 s |

T21 is missed. The three young generations alone are 1,152 MiB of the default's figure.
