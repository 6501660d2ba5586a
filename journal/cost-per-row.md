# The cost per row of the freight operators

## Problem

The operators took 5.1 cores under C1, which crowded machines use, and 2.6 under C2 in `OperatorBenchmark`. A profile of
400 workers agreed on the largest consumers: accumulators, the key cache, `floor` and `date_bin`.

## The limits

Nanoseconds per element of single loops on this machine, while it was shared:

| Loop | C1 | C2 |
|---|---|---|
| Add a constant, into a reused array; into a new array | 0.8; 2.5 | 0.2; 0.9 |
| Increment one of 2,000 counters, in an array; in the rows of a paged table | 1.8; 3.3 | 0.6; 2.0 |
| Gather from the cache; from memory | 1.6; 25 | 0.6; 13.5 |
| Read a cache line in sequence | 5.5 | 5.9 |
| Unaligned 8-byte store through a `VarHandle` | 2.2 | 0.4 |

A task's state is cold in every epoch. So the limit of a shape is about 1 ns (C1: 2) per pass over a column, plus 13.5 ns
(C1: 25) per cache line of state that a row touches at random. The counts below are estimates from the plans.

| Stage, by shape | Passes, lines | Limit, C2 | Before | After | Limit, C1 | Before | After |
|---|---|---|---|---|---|---|---|
| Few groups: `speed_histogram_all` | 5, 0 | 5 | 15 | 8 | 10 | 36 | 22 |
| Windows: `carrier_speed_all` | 7, 0 | 7 | 29 | 15 | 14 | 59 | 30 |
| Arithmetic: `traffic_grid_all` | 9, 0 | 9 | 35 | 20 | 18 | 93 | 40 |
| Exchange and distinct: `active_vehicles_all` | 11, 1 | 25 | 47 | 34 | 47 | 114 | 78 |
| Exchange and replace: `vehicle_position_all` | 20, 3 | 60 | 129 | 137 | 115 | 230 | 218 |
| Aggregate and join: `fuel_by_type_r` | 25, 5 | 93 | 222 | 207 | 175 | 399 | 331 |
| Join of streams: `transit_time_all` | 30, 8 | 138 | 353 | 351 | 260 | 548 | 487 |
| Panes and join: `delivery_at_risk_all` | 60, 20 | 330 | 1,222 | 1,191 | 620 | 1,992 | 1,672 |
| All 300 views, in cores | | | 2.64 | 2.11 | | 5.10 | 3.57 |

These are nanoseconds per input row in seconds 15 to 30, with 2 tasks per view, so the windows of one minute have not
filled. Both versions ran at the same time, once per compiler, at a load average of 60 to 110. Differences below 10% are noise.

## Changes

The first five were measured together; the shares are from the C2 profile before them.

| Change | Cost that it addresses |
|---|---|
| A pre-reduction collects counts, sums and extremes in one array per call, and adds them to its table when it emits | 46% of `carrier_speed_all` |
| It keeps its keys between epochs, so the key cache stays valid | About 15% of `carrier_speed_r` |
| `avg` divides by `nullif(count, 0)`, which proves that it cannot fail, so it is not evaluated for each changed group | 21% of `carrier_speed_r` |
| `date_bin` and division use a 32-bit reciprocal when the values are near each other | 9% of `carrier_speed_all` |
| [Generated loops](generated-loops-or-shared-kernels.md) | 30% of `traffic_grid` |
| Together, under C2 | `carrier_speed_all0` 36 to 19 ns, `carrier_speed_r` 84 to 43, `traffic_grid_all0` 30 to 21 |
| A `CASE` with one branch, as in `FILTER`, only computes NULL flags | `depot_flow_all0` under C1, 81 to 55 ns |
| The partitioner's selection has no conditional expression, which C1 compiles to a branch | 5.2% to 0.9% of a C1 profile, with other views in the second |
| No field loads in gathers, a table for the lowest set bit, and one store per packed word | About 10% under C1 on shapes that nothing else changed; none under C2 |
| `round(avg(x), n)` on longs when it is read | 0.8 of 4.1 dataflow cores in a cluster's profile; not measured afterwards |

## Failures and what remains

- The shapes that miss the cache did not improve under C2. They are now most of the cost, at 2 to 4 times their limit.
- Going through a batch from its better end did nothing for `vehicle_position`, whose batches rarely repeat a vehicle.
- Store forwarding was suspected for the slow counters. Unrolling gained 15%; the page lookup was the cost.
- The fixed cost of an epoch in the operators is small: `exceptions_r`, with about 20 rows per epoch and view, takes 60 µs per
  task and epoch under C1, rows included. That is 0.12 cores for 600 tasks, in a JVM that is warm.
- With one task instead of two, the 240 regional views take 1.55 instead of 1.89 cores under C1, in consecutive runs.
