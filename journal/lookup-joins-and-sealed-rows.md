# Lookup joins, sealed rows and comparisons with totals

## Problem

After the [small-state rules](small-state-rules.md), operators were 83% of the Java samples of four workers on 60
untuned views at 300,000 events/s. A join cost 550 to 800 ns per changed row, because it stored a copy of each
input under two indexes. Worse, some ordinary shapes did work in proportion to their *state* in every epoch.

`workloads/untuned` has one such shape. To find more, 95 further freight queries were written and ranked once;
`workloads/idioms` later took that role. The holdout was neither read nor run for this work.

## Method

Operators ran in process with their checkpoint deltas, without log, network, reads and updates of keyed tables.
Epochs were 250 ms. CPU is thread time in thousandths of a core. **Every figure is one run**; unchanged plans varied
by up to 20%. Old and new plans gave the same final rows for every view.

- **U**, **X**, **I**: one view of each `untuned`, further and `idioms` shape, 300,000 events/s, one task.
- **E**: `examples` at 500,000 events/s, two tasks. **F**: `freight` at 500,000 events/s.

The first table compares 00ff3a7 with a6a91dfb on a quiet 8-core VM. Text ids and numerics
[got cheaper](cost-per-row.md) in between, by up to 35% for a plan that did not change. The second has runs
just before and after each rule, on a shared machine.

## Gain of each rule

| Rule | View | CPU before | After | MB before | After |
|---|---|---|---|---|---|
| Outer filters limit a subquery's domain | E `exception_position` | 197 | 30 | 1,494, growing | 275 |
| A lookup join reads the aggregate's table | E `tier_reach` | 124 | 62 | 129 | 71 |
| | U `overdue_express` | 13 | 8 | 132 | 32 |
| A unique input is updated in place | U `fleet_state` | 64 | 36 | 37 | 13 |
| Only rows between the old and new bound | U `large_accounts` | 90 | 13 | 6 | 3 |
| | X, speed above mean + 2.2 deviations | 3,307 | 82 | 27 | 5 |
| Partition aggregates as a join | E `speed_against_carrier` | 170 | 85 | 15 | 25 |
| | X, events above their partition's average | 198 | 12 | 4 | 1 |
| Sealed segments | U `held_value_by_segment` | 10 | 6 | 117 | 27 |
| | F `transit_time_all` | 22 | 24 | 118 | 49 |
| | E `speed_percentiles` | 71 | 65 | 92 | 23 |
| No join with the stream's own maximum | E `latest_by_self_join` | 56 | 23 | 22 | 8 |
| `mode` as a count and a top-1 | X | 726 | 17 | 16 | 4 |
| `> ALL` compares with the extreme | X | 521 | 2 | 6 | 5 |

| Rule | View | CPU before | After | MB before | After |
|---|---|---|---|---|---|
| Thresholds inside `CASE` | X, share of recent events | 906 | 60 | 14 | 14 |
| A rounded numeric is a plain group key | X, trucks per rounded position | 90 | 29 | 94 | 5 |
| A condition per distinct operand | I `temperature_outliers` | 334 | 5 | 3 | 4 |
| | I `above_correlated_average` | 336 | 61 | 12 | 33 |
| The bound is converted, not the column | I `above_global_average` | 54 | 10 | 6 | 5 |
| `abs(a - b) < c` implies a range | I `near_depots` | 188 | 65 | 95 | 26 |
| The table that a call needs joins first | I `fleet_star` | 101 | 39 | 151 | 26 |
| Tables that refer to each other join first | I `far_from_home` | 80 | 73 | 296 | 177 |
| A top-N goes wholly below a left join | I `enriched_top` | 26 | 2 | 55 | 12 |
| Extremes of text slide by value | I `changed_drivers` | 47 | 17 | 61 | 10 |
| Full lookup join | I `revenue_per_km` | 86 | 72 | 26 | 22 |
| Repeated subtrees run once | I `busy_drivers` | 44 | 32 | 18 | 10 |

The "after" of the first two rows is from the VM. Skipping text that a filter or projection drops, a partial key in
append-only top-Ns, and the fetches that shared sources save were not measured by themselves.

Weighted by the number of views, U went from 4,445 and 5,893 MB to 3,275 and 3,282 MB; E from 955 and 2,217 MB to 528
and 811 MB; F from 1,461 and 2,800 MB to 1,387 and 2,148 MB. I went from 4,274 at a6a91dfb to 1,823 at c18f4318, a
third of that by the rule for first and last values.

Of the shapes that the small-state rules had slowed, `latest_by_self_join` and `overdue_express` are above, and
`depot_summary` went from 15 to 12. `origin_cube` did not improve.

## The examples at 2 million events/s

`termflow-bench --built-in examples --rate 2000000`, with all roles and the load generator on one machine.
The longest window is 5 minutes.

| Commit | Cores | Workers | Seconds | Highest p99 of a view | Answers checked |
|---|---|---|---|---|---|
| `624b4f25` | 16 | 8 | 375 | 0.49 s | none |
| `a6a91dfb` | 8 | 6 | 420 | 1.37 s; three views over 1 s | 26, none wrong |
| `c18f4318` | 8 | 4 | 420 | 1.03 s; one view over 1 s | 72, none wrong |
| `c18f4318` | 8 | 8 | 420 | no result | none |

In the last row, `hard_braking` fell up to 2 minutes behind, from the second at which another view began to prepare
a division. The cause is unknown. Later the disk filled, and four views ended suspended.

## What failed, or was rejected

- **Plain hash chains over segments.** A probe walked two entries in each of many generations, one miss at a time:
  `transit_time_all` took 34 against 22 unsealed. A Bloom filter in each bucket's word, fewer generations and loads
  in rounds gave 24.
- **Sealed rows lose where a probe has many matches.** Each column of each match is a cache miss. A band join of two
  streams went from 65 to 111, for 36 MB instead of 106. Separating the loads from the decoding gained nothing. The
  planner cannot know the number of matches, so it always seals.
- **Ranges alone for a total per carrier.** They visit an index entry per segment and key, which is nearly one per
  row: `above_correlated_average` stayed at 336. Hence the distinct operands.
- **Replacing `AdditiveJoin`.** F `fuel_by_type` took 42 as a lookup join against 32 (1 million events/s), so it
  stays. `RankFilter` and `TopCandidates` prune before a top-N, which none of these rules does.
- **An ordered index for thresholds** was rejected on paper: about 1 µs per changed row, where a scan of one packed
  column costs a few nanoseconds per stored row.

## What remains

- No input is broadcast. A join without keys runs on one task, and so does every join with the clock.
- A share of a total changes every row in every epoch (I `shipper_share`), as does `avg(x - mean)` over a join (1,196).
- A range join visits every segment that has the key, although it reads only those in range.
- Two streams under an aggregate form all their pairs (I `speed_by_service`).
