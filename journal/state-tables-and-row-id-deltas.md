# State tables and deltas by row id

## Problem

Every stateful operator needs keyed rows, expiry, change tracking, a checkpoint and a fast restore.
Every checkpoint byte is synced three times, and the restore is part of the staleness after a failure.

## Design

These choices were made by reasoning; only the chosen side was built.

- **One table type.** Rows are fixed-width longs in pages. BYTES values are interned per task, so keys compare as
  integers. NULL is a reserved word, and the rare value that equals it is listed in a set, which saves a header per row.
- **Deltas address rows by id, not by key.** An update carries only the mutable columns, and a deletion only the id.
  A restore writes rows in place and builds each index once, presized. The cost: a change of parallelism must load each
  old task's tables before it can select its rows.
- **The sweep is paced by obsolete cells, not by changes.** Insertions count as swept, so rows that expire before they
  change are not rewritten. A sweep is at most twice the live state, so a chain is 1 to 4 times the live state, above
  the goal of 2. Chunks carry their sweep number; otherwise each restore would restart the sweep and lengthen the chain.
- **The undo log has two uses.** It yields an operator's retractions, and the earlier versions of a result. If the result
  only selects columns of an aggregate, a limit-1 top-N or a temporal filter, that table is the result, and nothing is
  stored twice. Computed text and JSON columns use a second table, so reads do not evaluate them.
- **Pairing heaps** hold the rows beyond a top-N's limit and the values of a min or max under retraction. The first
  removal of a root after n insertions takes one step of O(n).

## Measurements

`OperatorBenchmark` (tests of `termflow-sql`) runs the freight plans at full rate with 2 tasks per view and epochs of
250 ms. Times are thread CPU time, and include expressions, exchange encoding and checkpoint encoding. The 32-core
machine had a load average of 20 to 70, so the times are inflated by an unknown factor. Byte counts do not depend on load.

All 300 views, seconds 60 to 120, before the changes below, one run with a profiler attached:

| Shape | Cores | ns per row | Delta MB/s | State MB | Longest restore of task 0, ms |
|---|---|---|---|---|---|
| `fuel_by_type` | 1.37 | 856 | 19.1 | 364 | 30 |
| `vehicle_position` | 0.82 | 255 | 27.3 | 113 | 24 |
| `carrier_speed` | 0.71 | 74 | 5.7 | 99 | 10 |
| `fastest_vehicles` | 0.71 | 147 | 1.1 | 217 | 11 |
| `traffic_grid` | 0.54 | 67 | 1.1 | 27 | 1 |
| `transit_time` | 0.51 | 3,248 | 5.5 | 1,279 | 1,696 |
| `held_shipments` | 0.22 | 1,365 | 3.0 | 893 | 452 |
| All 21 shapes (56.7 million rows/s) | 7.05 | 124 | 92.8 | 4,673 | 1,868 |

The goals of 4 cores and of a restore within a few hundred milliseconds are not met by this run.

| Change | Sample | Gain |
|---|---|---|
| Bit-packed blocks with a common stride, instead of whole bytes per column | 12 views, 20 s | Deltas 23.6 to 18.9 MB/s, chains 63 to 42 MB. Joins and windowed aggregates shrink by 38 to 49%; `vehicle_position` by 10%, because doubles do not pack |
| Loading candidate rows without branches before comparing keys (timed together with the packing) | 3 views, 3 runs | 168, 173, 191 to 139, 154, 156 ns per row |
| Also loading changed rows before the flush, and no such loads below 16 pages | The same | To 134, 142, 149 ns per row; the ranges overlap |
| `-XX:+UseTransparentHugePages` | 12 views, one run | 203 to 187 ns per row |

## Wrong guesses and open questions

- An aggregate over a few thousand groups was expected to cost under 10 ns per row, and `carrier_speed` cost 53 to 64.
  [The key cache](direct-key-cache.md) and [cheaper plans](pruning-and-additive-plans.md) followed from this run.
- The result writer first let a retraction overwrite a row of weight 0. That fails if the insertion that it cancels was
  deferred, so it now defers every retraction that would make a weight negative.
