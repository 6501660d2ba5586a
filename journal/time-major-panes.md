# Sliding aggregates stored by time

## Problem

The checkpoints of `workloads/untuned` filled the disk ([where the time goes](where-the-time-goes.md)). A sliding aggregate kept a
linked list of bit-packed chunks per group. One more row rewrote the group's last chunk and its totals, and an expiry its first chunk.

## Method

The plans ran in process on the load generator's rows, with one task per view, epochs of 300 ms, savepoints, and the rate of
2 million events/s. Each regional shape ran on one region of average size for 150 s, of which the last 20 were measured, and counts once
for each of its views. Keyed tables were not updated. Bytes are before compression. CPU time is thread time on a machine with a load
average of 50 to 110: **every time is one run**, and unchanged plans varied by 10%. A hash of each result was equal in all versions.

| `untuned` before, regional and other views | MB/s | Cores |
|---|---|---|
| Sliding aggregates | 81, of which panes 68 | 2.5 |
| Top-N; mostly the latest row per key | 17 | 0.6 |
| Stream sides of joins | 12 | 0.4, and a part of the next |
| Projections and lookup joins; their result tables | 4 | 1.2 |
| Keyed tables, mostly static ones that only the sweep rewrote | 9 | 0.1 |
| All | 133 | 6.6 |

## Design

- **Counts and sums.** An epoch's rows are reduced to one pane per group and second. The panes of one second become immutable segments
  of group ids and bit-packed fields. A segment is a row of an ordinary table, so spilling, standbys and rollbacks need nothing new.
- **Totals are derived columns.** Chunks omit them. An index adds each inserted segment to its groups, and subtracts each deleted one.
- **Merges** replace the segments of a second when that is certain to save three quarters. They never touch the totals: the count of
  values is additive, and a floating-point sum carries its rounding error in a second double. Where two doubles do not
  suffice, the panes stay apart. A window on a date puts a whole day into one second, so merges work in bounded steps.
- **Minima and maxima** keep one row per candidate, which a better value overwrites in place. The lists are derived.
- **Group ids under a change of parallelism.** The translator streams a chain, so it must know a group's key before any segment with its
  id. A new reference therefore promotes an unswept group into the delta, and the sweep takes segments after all other rows.
- **Earlier checkpoints** are converted in the restore, because the operators above read the totals as the old values of the first epoch.
  Until that epoch has written the conversion, the state has no savepoint and no successor.

## Gain of each change

| Change | Sample | Before | After |
|---|---|---|---|
| Segments, candidates and derived totals, with the next | Sliding tables of the regional `untuned` views | 80.2 MB/s | 11.5 MB/s |
| The sweep counts bytes instead of cells | Their keyed tables; their stream sides | 8.6; 12.5 MB/s | 2.5; 8.0 MB/s |
| Both | All regional `untuned` views | 131.6 MB/s | 50.3 MB/s |
| A grid instead of a sort for few groups, and no copy of the live rows | `operations`: `fleet_status`, `traffic_grid`, `fleet_extent` | 67, 56, 96 ns per row | 44, 34, 75 ns |
| Segments of large states wait twice as long for the sweep | `truck_payload`, `truck_activity`, `driver_scores` | 25.1, 12.6, 15.0 bytes per row | 17.8, 9.6, 11.1 |
| Undo images without references to their keys; no repeated search for a free id | Eight views of many groups | 5.11 cores | 5.02, within the noise; 7% of the profile before |

The chunked lists against the result, in `operations` on the largest region. The result includes the cheaper text keys of the same period.

| View | Groups | ns per row | Bytes per row | Standby, ns per row | State, MB | Restore, ms |
|---|---|---|---|---|---|---|
| `traffic_grid` | Few | 31 to 34 | 0.4 to 0.1 | | 2.9 to 1.0 | 2 to 3 |
| `road_flow` | 52 | 53 to 63 | 0.1 to 0.1 | | 0.8 to 0.8 | 1 to 3 |
| `fuel_by_country` | 1,900 | 103 to 56 | 1.6 to 0.1 | | 4.4 to 2.6 | 8 to 8 |
| `refuel_list`, three extremes | 46,000 | 918 to 612 | 24.3 to 3.8 | 429 to 467 | 41 to 52 | 132 to 453 |
| `truck_activity` | 46,000 | 1,204 to 520 | 44.0 to 9.6 | 626 to 254 | 114 to 143 | 667 to 998 |
| `driver_scores`, with `stddev` and `HAVING` | 50,000 | 1,917 to 1,377 | 58.9 to 11.1 | 759 to 433 | 71 to 70 | 316 to 1,707 |

## On a cluster

Eight sliding views of `untuned` ran on 5 workers at 100,000 events/s, with all nodes on 4 cores, the data on tmpfs and three kills. One
run each, with different seeds; the later commit has other changes too. No checked answer was wrong.

| | `9ed61b1f` | `859701eb` |
|---|---|---|
| Worst staleness by kill, s | 0.80, 0.77, 0.39 | 0.65, 1.43, 1.19 |
| Steady p99, s | 0.35 | 0.50 |
| Worker cores | 0.99 | 1.06 |

Recovery was slower. All tasks were below or near the size that gets a standby, so the slower load is the likely cause; that was not isolated.
An earlier run on a shared disk had 1.24, 1.75 and 1.03 s, and after the third kill all reads and writes stalled for 17 s. The cause is unknown.

## The limit

A pane needs about 2 bits for its group and the bits of its values: 0.6 bytes per row for `idling_drivers`, which it reaches. The limit of
25 ns per row holds for one cache line per row. Few groups are within 1.4 to 2.5 times of it. Many groups are not: most of them change
in each epoch, and each change costs an undo image, a comparison, and a retraction and an insertion above. Their profile is flat, with no
method above 5%. Fewer epochs are the remaining large gain.

## Wrong guesses and failures

- **The panes were expected to be the CPU time too.** The first version cut the regional views only from 6.4 to 6.0 cores. Finding the group
  of a text key was a third of a row's cost.
- **Dropping the pre-reduction made few groups 15 to 70% slower.** It had been reducing rows before the expiry was computed and the live rows
  were copied. The grid alone won back a third of that. The rest came from reducing a few expired rows to discarded panes, instead of copying the others.
- **The first pace by bytes misjudged row sizes after a restore**, and swept 5.7 MB in one epoch: its sample depended on the row count, which
  is 0 during a load.
- **Restores are slower per MB of state.** A packed pane takes as much memory as checkpoint space, and a chain is 2 to 6 times the live
  state. A task therefore gets a standby by the larger of its state and its chain.
- **The `min` of a rising value takes more memory**, 32 bytes per group and second instead of about 16.

## Rejected on paper

| Option | Reason |
|---|---|
| Recompute an expired extreme by a scan of the segments, as the prototype did | The whole window in every second |
| Two stacks, flipped by a backward pass | A late row forces a flip, and a flip is a pause in proportion to the window |
| Log the candidates as segments, and derive their lists | A `max` over a day would keep a value per group and second, instead of about ten per group |
| Derive the totals of a result table, or a result table from the state below it | A holder loads a pinned epoch from the result chunks alone, and would replay the window. A standby would run the operators |
| Read the result through its `HAVING` | It saves a second table if most groups pass, and writes and scans all groups if few do. The planner cannot know which |

## What remains

- A load applies every obsolete update of the chain. Until it is faster, a chain could weigh more in the choice of standbys.
- One chain serves hot and cold tables, so updates of a result make the sweep rewrite segments and static tables, and lengthen the
  load of that result. Two chains per task would remove up to half of the bytes of such views.
- A projection above an aggregate evaluates each retraction, although the result table needs only its key.
