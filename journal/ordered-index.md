# An ordered index for windows, percentiles and the latest row before

## Problem

- `lag` copied the sorted row ids of each changed partition, in every epoch.
- A percentile listed every copy of every row of a changed group.
- `LATERAL (... WHERE g.time <= s.time ORDER BY g.time DESC LIMIT 1)` formed all matching pairs, and
  a top-N stored them.

## Choice

One structure: a treap per key, in two derived words of each stored row, so it is paged with the rows
and changes no checkpoint. A search starts at the key's last row, and a removal compares nothing.
A B-tree would miss the cache less often, but needs its own pages; it was not built.

| Rule | What it does |
|---|---|
| Short frames | Walk to the neighbours of a changed row |
| Percentiles | A third word holds the subtree's weight. Rows expire in a filter before, so the tree has one row per value |
| Nearest match | Below a top-1 that prefers the match nearest to the bound, an inequality join emits only those. The top-1 stays, and breaks ties |

## Measurements

`OperatorBenchmark` on `workloads/examples` at the full rate: one task, epochs of 250 ms, the second
half of 240 simulated seconds. Thread CPU time of one run each, on a machine with more runnable threads
than cores. The later runs had transparent huge pages and a smaller young generation, and a few
unrelated commits, so the gain of `hard_braking` is not that of the index alone.

| View | Cores before | Cores after | State before | State after | Restore before | Restore after |
|---|---|---|---|---|---|---|
| `hard_braking` | 0.68 | 0.43 | 671 MB | 592 MB | 2.7 s | 8.3 s |
| `speed_against_carrier` | 0.31 | 0.30 | 52 MB | 52 MB | 0.3 s | 0.2 s |
| `speed_percentiles` | no result | 0.18 | no result | 238 MB | no result | 0.9 s |
| `exception_position`, 60 s only | no result | 0.76 | no result | 2,408 MB | no result | 19.9 s |

Before, the four views together exhausted a heap of 10 GB within 40 simulated seconds, while listing
the copies of rows. They still exhaust it before 240 s, with the checkpoint chains in the same heap.

The first version kept the hash chains beside the treap, and a hash index of all rows of an append-only
window input. Both were removed, and links are prefetched; these gains were not measured separately.

## Second pass

The treap is a `DerivedIndex` (`RowTreap`), so it follows rollbacks and a standby's deltas. One task, one run
each, at 500,000 events/s unless stated:

| Change | Measure | Before | After |
|---|---|---|---|
| `DerivedIndex` | Rollback of `hard_braking` | 1,583 ms | 120 ms |
| | Rollback of `speed_percentiles` | 107 ms | 48 ms |
| All changes | Restore of `hard_braking` without a standby, at the full rate | 16.1 s | 6.0 s |
| | `hard_braking` at the full rate | 0.37 cores | 0.31 cores |

Running totals and ranks are evaluated from the first changed row, and `RANGE` frames only near a change.
A `RANGE` count costs 20% of what it did, and a `lag` that reads only earlier rows 53%. A median per vehicle
costs 45%: prefetching gave 85%, and evaluating each group before and after its changes in one step the rest.

## What remains

- A restore without a standby rebuilds the treap.
- Cache misses in comparisons and tree walks lead the profile. Sealed, sorted panes would avoid them.
- `ntile`, `percent_rank` and `string_agg` evaluate the partition. So do ranks and running totals when its first
  row expires.
- A join with two bounds visits every sealed segment that holds the key.
