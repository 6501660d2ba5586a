# Plans that keep only what later input needs

Views that nobody tuned kept a row per event where one per key would do. One view of each shape in
`workloads/untuned` was ranked by CPU time and state, and the worst were fixed by general rules.

## Method

Operators ran in process, with their checkpoint deltas but without log, network and reads. CPU time is thread
time in thousandths of a core. Every figure is one run on four cores of a shared, overloaded machine: unchanged
plans varied by up to 25%. "Before" is b7473138, which has the release's plans on paged state.

- **U**: the untuned generator at 300,000 events/s for 200 s, one task, epochs of 250 ms, the last 50 s. It has
  no views on views, and no updates of the keyed tables.
- **E**: `OperatorBenchmark` at 2 million events/s for 40 s, two tasks, epochs of 400 ms, the last 20 s. Longer
  windows are not yet full.

## Gain of each rule

Each row names a view whose plan mainly that rule changed.

| Rule | View | CPU before | After | MB before | After |
|---|---|---|---|---|---|
| Sums in bit-packed panes | U `idling_drivers` | 61 | 45 | 137 | 19 |
| Only undominated values for min and max | U `distance_by_carrier` | 184 | 75 | 420 | 48 |
| | E `fuel_drop` | 110 | 54 | 119 | 12 |
| Plain calls apart from `DISTINCT` | U `carrier_activity`, with packed panes | 151 | 35 | 179 | 10 |
| | E `tier_reach` | 1,351 | 421 | 352 | under 180 |
| Existence needs one row | E `quiet_reefers` | 640 | 131 | 1,207 | 39 |
| | U `stopped_driving` (`EXCEPT`) | 75 | 27 | 70 | 9 |
| Existence, and merged duplicates in a join | E `held_on_moving_vehicle` | 723 | 193 | 1,689 | 301 |
| `Delay` keeps its input append-only | E `recent_position` | 119 | 17 | 606 | 9 |
| Dominated rows of a top-N | U `fastest_per_carrier` | 108 | 28 | 419 | 13 |
| Join with the stream's own maximum | E `latest_by_self_join` | 82 | 146 | 272 | 24 |
| Top-N below a join | E, the latest ping with its vehicle's type | 107 | 71 | 462 | 41 |
| A window in `FILTER` | E, counts over 10 and 30 s by carrier | 244 | 22 | 118 | 5 |
| Packed join | U `speeding_by_road` | 30 | 29 | 434 | 52 |
| Packed join, and inferred `IS NOT NULL` | E `temperature_margin` | 92 | 26 | 494 | 56 |
| One input for grouping sets, after packed panes | U `contract_utilization` | 48 | 17 | 11 | 4 |
| | U `origin_cube`, which fetches an eighth of the rows | 17 | 24 | 8 | 5 |
| Short casts from double to numeric | U `price_model` | 37 | 17 | 1 | 1 |
| Numeric operands per row, not per pair | U `heavy_for_depot` | 41 | 28 | 2 | 2 |
| A variance in one call | U `temperature_stability` | 77 | 53 | 7 | 7 |

Without the two percentile views, the 63 views of U went from 1,631 and 3,409 MB to 1,179 and 1,852 MB
(db3139f2), and then to 928 and 1,231 MB (69f4f406). All 65, with the ordered index, went from 2,463 and 3,435 MB to
976 and 1,221 MB (764678b0): 40% and 36%, where the goal was a third and a quarter. Six reference shapes, including all whose plans have a
sliding aggregate, went from 547 to 519, but their deltas rose from 4.5 to 7.7 MB/s: a packed row is written
again whenever one of its panes changes.

## What failed

- **Grouping by the operands of a join's condition, in a sliding window** (db3139f2). Most groups had one event
  per second, so the aggregate and the join both paid per event: `speeding_by_road` took 119 and 132 MB, and
  `cold_chain_breaches` 66 and 176 MB, against 14 and 50 MB with packed rows. The rule remains for outer joins and
  for streams without a window.
- **An unpacked row per pane** was rejected on paper: about 44 bytes against 78, where packing needs about 5.
- **Passing the ids of interned text between operators** has no gain that these runs can resolve. The profile
  gave 14% to all interning.
- **One row per key is a loss if keys do not repeat.** `overdue_express` went from 11 and 105 MB to 17 and 131 MB,
  and `loads_on_faulty_trucks` from 5 and 10 MB to 9 and 21 MB, because the aggregate and the join each store
  the key. `depot_summary` went from 13 to 21 likewise, with 31 MB for 43. The planner has no statistics, and the gain where keys repeat is far larger.
- **The latest time needs no panes** is false without group keys, because that group never expires. The
  generated queries found it.

## What remains

- Joins were then most of the state. [Lookup joins and sealed rows](lookup-joins-and-sealed-rows.md) replaced the
  packed join in new plans, and have the later figures of the shapes that got slower here.
- A late row walks its group's panes from the end. Expiry times that are random over hours make that walk long.
- `RankFilter`, `TopCandidates` and `AdditiveJoin` stay: they prune the changes of an aggregate, which none of
  these rules does.
