# Plans that move fewer rows between operators

## Problem

A changed group cost 1,000 to 3,000 ns when it passed through a join or a top-N, as a retraction and an insertion that
each update two indexes. Figures are ns per input row from single runs of `OperatorBenchmark` on a loaded machine, where
unchanged code varied by about 25%. "Before" includes the first step of [the key cache](direct-key-cache.md).

## Choices

| Plan | Applies to | Sample | Before | After |
|---|---|---|---|---|
| `RankFilter` | A top-N by the only `min` or `max` of an append-only aggregate | `fastest_vehicles_all0` | 82 | 8 |
| `TopCandidates` | Any other top-N without partitions, directly over an aggregate | `top_customers_all0` | 1,140 | 278 |
| `AdditiveJoin` | Counts and integer sums that are joined and then only added up | `fuel_by_type` | 629 | 236 to 330 |
| `min` and `max` of a timestamp difference as microseconds, with the join changes below | Such calls | `transit_time_all0`, seconds 60 to 120, against the original code | 2,689 | 1,771 |

- **`RankFilter`** hashes the members of a group into N buckets that keep their best value. The worst bucket is a lower
  bound on the N-th best member, so rows below it are dropped before the exchange. An exact top-N would need a lookup per
  member; the buckets pass about N ln N members instead of N, and need no checkpoint. The state of `fastest_vehicles_all0`
  fell from 72 to 3 MB, and its restore from 57 to 2 ms. With NULLs first the argument must be NOT NULL, because a member
  that lost its values would become NULL.
- **`TopCandidates`** uses the aggregate's table as the top-N's overflow storage, and rescans it when too few or too many
  groups reach a threshold. The first version required a canonical sort type, and so missed `sum(numeric)`.
- **`AdditiveJoin`** emits one row of differences per changed group. Rows of weight 0 would have broken every consumer,
  so each difference has weight 1, and a group counts them in order to retract them all. Sums of `bigint` and `numeric`
  still take the general join.

## Join inputs

An append-only input with an expiry indexes only the current epoch's rows for duplicates, and suspends even that while
it finds none (417 to 365 ns on `transit_time_all0`, concurrent runs). Pending changes moved from each row to an array.

| After 120 s, 2 tasks | State MB | Chain MB | Restore of task 0, ms of CPU |
|---|---|---|---|
| `transit_time_all0` | 593 to 425 | 144 to 58 | 1,413 to 465 |
| `held_shipments_all0` | 334 to 272 | 39 to 39 | 493 to 196 |

`transit_time_all0` misses the goal of 200 ms with 2 tasks. Half of its restore decodes the chain, including rows that
have expired since, and half builds the chain and expiry indexes.

## Results and reads

- Computed numeric columns over an aggregate are evaluated on read, so the result needs no second table. Those that can
  fail are also evaluated once per changed row, so the view still fails in the epoch that causes the error.
- For an order that the unique key decides, `FirstRowsCache` remembers the first rows. While they exist, a read visits
  only them and the rows inserted since. A repeated read of the first 100 rows takes 5 to 100 µs; a full scan of
  `vehicle_position_all0` takes 3 to 5 ms, and is still needed whenever one of the remembered rows is deleted.
- A cache of whole answers per epoch was not built, because most views are read less than once per epoch.

## A wrong result

`TopCandidates` first rescanned only in an epoch with changes. After a change of parallelism, an idle task kept the flags
of the old partitioning, and a view missed a row. Two seeds per query did not show it; the 45th of a longer run did.

## All views

Cores before and after this page's changes and the key cache, without the projection guard and the suspended merging.
These are two consecutive runs of seconds 12 to 24, so no window has filled, and the steady state costs more. Shapes
that barely changed cost the same in both runs, so the machine's load was similar.

| Shape | Before | After |
|---|---|---|
| `fuel_by_type` | 1.17 | 0.38 |
| `vehicle_position` | 0.67 | 0.42 |
| `carrier_speed` | 0.60 | 0.40 |
| `fastest_vehicles` | 0.60 | 0.06 |
| `traffic_grid` | 0.51 | 0.42 |
| `active_vehicles` | 0.33 | 0.14 |
| `top_customers` | 0.24 | 0.07 |
| `speed_histogram` | 0.18 | 0.15 |
| `delivery_at_risk` | 0.16 | 0.16 |
| `current_status` | 0.14 | 0.14 |
| `held_shipments` | 0.10 | 0.10 |
| `transit_time` | 0.08 | 0.07 |
| `depot_flow` | 0.07 | 0.08 |
| `depot_status` | 0.07 | 0.07 |
| `duty_by_chapter` | 0.07 | 0.01 |
| `late_by_customer` | 0.06 | 0.04 |
| `port_wait` | 0.05 | 0.04 |
| `speeding` | 0.04 | 0.04 |
| `cold_chain` | 0.03 | 0.03 |
| `geofence` | 0.01 | 0.01 |
| `exceptions` | 0.01 | 0.01 |
| All 300 views | 5.19 | 2.83 |

The shapes with one-second panes, and `current_status`, did not improve: nearly every row inserts a key or changes a
group, and then misses the cache in several tables.
