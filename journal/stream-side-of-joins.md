# The stream side of joins, and operators without keys

## Problem

In process at 2 million events/s, the operators and deltas of `untuned` took 12.0 cores and 219 MB/s, extrapolated from
the first and usually largest region of each shape. Joins, windows and keyed tables had about two fifths of the time. In
`operations`, the costliest joins grouped a window by keys that rarely repeat within an epoch, so the aggregate and the
join each paid for every event, at 1,800 to 5,000 ns.

The method is that of [value-encodings.md](value-encodings.md), which has the gains of the new segments. The machine had a
load average of 30 to 80 on 32 vCPUs, and unchanged plans varied by up to 30% between runs. Each pair below ran once, at the
same time on the same cores unless it is marked. Both sides had equal final rows.

## Where to aggregate

| View, ns per row at 500,000 events/s | Sliding groups, then the join | The join first | | Sliding groups | Partial groups with a bypass |
|---|---|---|---|---|---|
| | *Full windows, one task* | | | *Windows of 8 s, two tasks* | |
| `body_type_usage`, 200,000 keys | 2,999 | 989 | | 2,229 | 996 |
| `segment_flows` | 1,533 | 415 | | 2,003 | 567 |
| `truck_payload` | 2,878 | 879 | | 4,178 | 1,539 |
| `fuel_by_country`, 2,000 keys | 293 | 387 | | 322 | 206 |
| Four keys | | | | 51 | 49 |

- **The join first** was built, and withdrawn. It stores each event even if there are four keys: `fuel_by_country` wrote 5.6 times
  the bytes. And at 2 million events/s `punctuality` went from 15 to 84 thousandths of a core (not run at the same time), because an
  update of a hot shipper revisits all of its events.
- **Partial groups** (`PartialAggregate`) merge the rows of one task, epoch, key and expiry second, and the join seals
  those. The planner has no statistics, and this adapts to the data.
- **The bypass**, which the other pre-reductions have, was removed on paper: it would skip the hot keys with the others.

The final plan against sliding groups, at 2 million events/s after 100 s: `segment_flows` 378 to 178 thousandths of a core and
1,060 to 1,483 kB/s, `truck_payload` 124 to 63 and 1,500 to 871, `punctuality` 14 to 17 and 69 to 75. So it trades bytes for time: in the
runs of 8 s it wrote 41% more. A partial row is kept per epoch, so windows over 10 minutes keep sliding groups.

## Other changes

| Change | View | Before | After |
|---|---|---|---|
| Equal rows are merged before a delay, with times in seconds (not at the same time; with the new encodings) | `carrier_trend` | 632 ns, 3,072 kB/s | 224 ns, 439 kB/s |
| A sum over branches of different scales is one sum per scale (not at the same time; with the new panes) | `toll_estimate` | 1,094 ns | 232 ns |
| `lag` and `lead` compare row ids and gather columns (not at the same time) | `stage_duration` | 3,785 ns | 2,984 ns |
| Ordered rows are a list, with an eighth of them in the treap | `stage_duration`, `reporting_gaps`, `delivery_temperature` | 2,317, 2,196, 1,790 ns | 2,049, 1,883, 1,707 ns |
| A percentile's path is prefetched per group, not per row | `weight_percentiles` | 3,238 ns | 2,583 ns |
| Each task drops dominated events before a top-N without groups | The 20 fastest readings | 75 ns | 27 ns |
| Hash buckets for operators without keys | A window above its average, two tasks | 899 ns, on one task | 1,084 ns, on both |
| | `tariff_check`, one task | 1,176 ns | 1,205 ns |
| Grouping sets over keyed tables share one aggregate | | One join per set | One join |

Buckets need no new runtime mechanism. A broadcast would, for rescaling and for failing rows. They cost 16 copies of the
other input.

## What remains

- The guess was that a list would save a third of the ordered operators. Rows of one epoch arrive out of order, so most insertions
  still compare with several rows. Those operators take 1,700 to 2,600 ns per row, and are now the costliest joins and windows.
- A sealed lookup takes 190 to 570 ns per row against 33 in the prototype. Its profile is flat: sealing 20%, decoding 18%, the
  aggregate above 15%, probes 12%, reading the other row 11%, the index 8%. It converts each text key to a number and back twice.
- A view that reads a view pays about 400 ns per change in `KeyedTable` or `TemporalFilter`.
- Grouping sets with `DISTINCT` or ordered aggregates still plan their input once per set.
