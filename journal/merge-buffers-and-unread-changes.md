# Merging an epoch, and omitting unread changes

## Problem

The workers need nearly twice the CPU time that they get for `operations` at 2 million events/s ([saturated workers](saturated-workers.md)).

## Method

A harness ran the real plans in process on the load generator's rows at the full rate, with epochs of 400 ms, savepoints, change cursors and a buffer pool of 2 GiB.
It had no log, network or disk. Each regional shape ran on one region. Windows were divided by 5, to at most 8 or 12 s, and the last 4 or 5 s were measured.
Two class loaders ran both versions in one JVM, in turns on the same bytes, and every result had the same digest in both.

Figures are millicores of thread CPU time, without the collector, and with one task per view unless stated. **Each is one run**, at a load average of 30 to 150 on 32 vCPUs.
Views that a change does not affect differed by up to 7%. One short run of 36 light views differed by 27%, and its repetition by 1%.

## Where the time went

The profile was flat: no method had over 3.4%. Most samples were loads that miss the cache, so the number of visits to a row matters, and not the instructions of a visit.

| Part | Share | Visits, against their limit |
|---|---|---|
| Sliding aggregates | 31% | `truck_activity` has 640,000 rows per epoch for 200,000 groups. A buffer of 65,536 rows visited the groups in ten passes; the limit is one per second of the epoch |
| Lookup joins of streams, with their partial aggregates | 21% | `body_type_usage` stored 97% of its rows, because a table of 32,768 groups rarely sees a key twice. A whole epoch has 36% as many groups as rows |
| Reading the changes of views | 7% | Two visits to the table per changed row, also for a reader whose columns had not changed |
| Standbys, of 12 costly views | 36% in addition | About a third of that followed the lists of `ExtremeCandidates` without prefetches |

## Changes

| Change | Gain |
|---|---|
| `PaneBuffer` holds 8 rows per group, up to 524,288. Its panes are applied in steps of 4,096 | With 3 rows per group: `truck_activity` 886 to 662, `driver_scores` 702 to 525, `silent_trucks` 96 to 75, and the standby of `driver_scores` 233 to 145. With 16, `toll_estimate` (18,000 groups) 125 to 102, but no gain with 8 in another run. With 4 tasks, `driver_scores` 660 to 571 |
| The table of a `PartialAggregate` grows to 524,288 groups while it merges a tenth of its rows | `body_type_usage` 760 to 543, its standby 94 to 45, its deltas 8.6 to 3.8 MB/s and its state 354 to 191 MB; `segment_flows` 149 to 131. **With 4 tasks there is no gain in time** (972 to 953), and the state falls from 291 to 221 MB |
| `ChangeCursor` reads retractions from the undo log in sequence, and omits rows whose scanned columns are equal. It compares in one step of 16 while that omits under an eighth | `top_accounts` 78 to 50, from 139,000 to 50,000 rows/s. All change reads of `operations` 450 to 352. Readers of columns that always change gain little or nothing |
| A standby prefetches the groups and neighbors of extremes, and leaves an updated one in its list if the order holds | Together with the first change, the standby of `truck_activity` 399 to 242, and of `truck_stops` 221 to 151, whose task gained only 9% |
| The size of numbered text needs no pass over the rows | 3.8% of the profile of six views with 4 tasks; not timed alone |

Both buffers are limited to a 32nd of the buffer pool's size, and have their former size while the task has spilled pages. No stored layout or plan has changed.

| Tasks and change reads | Before | After |
|---|---|---|
| `operations`, with one of its 12 regions | 6,728 | 5,797 |
| `untuned`, all views | 2,623 | 2,607 |
| `holdout`, all views | 6,330 | 6,290 |

**The gain did not carry over to `untuned` and `holdout`.** The views of `untuned` are mostly regional, so an epoch already fitted the former buffers. Those of `holdout` were not examined.

## On a cluster

Six of the costliest views ran on 3 workers at 300,000 events/s with one kill, on 4 contended vCPUs. Both versions lagged by over 10 s at p99, so these single runs show no effect on speed.
The new version's 70 checked answers were right. Its workers had 4,212 MiB resident against 3,647, with less state; whether the larger buffers caused that is unknown.

## What failed

These were measured together on six views, which took 1,697 millicores without them and 1,822 with them. None was kept.

- Emitting the changes of wide tables 1,024 at a time so that they fit the second-level cache, prefetching their images, and prefetching the middle of each row.
- Gathering each column of a sealed input once, before its segments are cut. The old gather was a quarter of the sealing, but the copies allocated a tenth more.
- Lookup joins without unpredictable branches, without a weight column for weights of 1, and with presized lists.

A `PaneGrid` of 131,072 panes took `toll_estimate` from 125 to 117, which is within the noise. A `PartialAggregate` of 131,072 groups gained nothing on `body_type_usage`.

## What remains

- The gain is at most a seventh of the operators' time in `operations`, and the workers need to lose nearly half of theirs.
- With 4 tasks, `body_type_usage` costs twice as much as with one, because each task merges a quarter of the rows over all keys. A second merge after the exchange would recover much of that.
- A lookup join decodes, joins and aggregates each row again when it expires. With counts and sums above it, the aggregate could keep panes instead, and receive a change of the table as signed rows with their expiry.
- `DirectKeyCache` cannot tag two keys of 18 bits each, so `driver_shifts` pays two cache misses per row.
- With 4 tasks, exchanges are 18% of the time. A third of that hashes the digits of numbered text, which the disk format prescribes.
