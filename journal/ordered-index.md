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

## What remains

- A new term rebuilds the treap, also on a standby; the earlier operator sorted in its first epochs
  instead, which the restore time above omits. It should follow the deltas as a `DerivedIndex`.
- Cache misses in comparisons and tree walks lead the profile. Sealed, sorted panes would avoid them.
- The nearest match still stores the outer rows three times: as the domain, in the join and for the join back.
- Ranks, running totals and whole-partition frames evaluate the partition, so `speed_against_carrier`
  gained nothing. Joins with two bounds still scan all rows of a key.
