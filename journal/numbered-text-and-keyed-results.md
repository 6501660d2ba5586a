# The costliest untuned views: text keys, top-N and computed columns

## Problem

`untuned` took 18.4 to 20 cores at 2 million events/s, and `operations` did not keep up on 26.8.

## Method

A harness replayed recorded log blocks at the full rate through the real scanner, codecs and task programs, with savepoints and
change cursors. Windows were divided by 5, to at most 24 s, so that they filled within the run. It ran on 4 vCPUs of a machine at a load
average of 100 to 160, which inflates cache misses most. Every figure is one run; both versions ran at the same time, and each view's result had the same digest.
A first attempt with the real windows outgrew its 9 GB heap after 54 s, with only one view of each shape.

One view of each of the 96 shapes of `operations` took 16.2 cores, and 3.1 more for scans and decoding. No method had over 6.4%.

| View | Cores | ns per input row | Cause |
|---|---|---|---|
| `driver_scores` | 2.47 | 1,930 | A `HAVING` clause separates the result from the aggregate, so `stddev` is computed twice for each of a million changes per second |
| `body_type_usage` | 1.96 | 1,230 | Its `PartialAggregate` inserts every row and merges 16% of them; a `min` above the join has a heap |
| `truck_activity` | 1.60 | 1,000 | 200,000 groups with three extremes, one of which keeps a row per group and second |
| `noisy_trackers` | 0.97 | 830 | A top-20 keeps a heap of all 200,000 rows of a view |

With 4 tasks, the exchanges were 27% of eight other views, mostly for hashing text into new dictionaries.

**The limit.** A key of 18 bits needs 3 bytes and about 1 ns per stage as an integer. As text it was hashed by `COPY`, stripped of its prefix,
copied by the scan, given its prefix again, parsed into an id, and hashed, copied and parsed once more at each exchange: 100 to 150 ns in all.

## Changes

| Change | Gain |
|---|---|
| A dictionary of `NumberedText` holds numbers, and formats them on demand. The log, fetches and exchanges store the numbers | Log bytes: telemetry 54 to 43 per row, consignments 49 to 40, border events 48 to 32. Decoding of 14 views 469 to 171 millicores, and their scans 641 to 425. With 2 tasks, `silent_trucks` 308 to 258, `live_map` 203 to 161 |
| `TableCandidates`: the threshold of `TopCandidates`, for a sliding aggregate or a `KeyedTable` | `noisy_trackers` 968 to 361 millicores, `top_accounts` 75 to 59, with the change above |
| A `PartialAggregate` that merges under 23% of its rows admits only keys that have just occurred | `body_type_usage` 2,259 to 1,777, with the first change. A limit of 33% also took `segment_flows` from 248 to 192, but its state from 53 to 99 MB, which a recovery must load |
| A `KeyedTable` of the operands is the result, and `SumBounds` proves that averages and variances cannot fail | `driver_scores` 2,133 to 1,094, with all other changes. Without this one, an earlier pair gave 2,859 to 2,633 |
| `WordCodes` lets the direct key cache serve text columns with few values; sliding aggregates apply 4,096 panes at a time; three loops prefetch their rows | Not measured alone. With the first change: `fleet_reporting` 554 to 325 (the first alone: 737 to 605), `truck_activity` 1,266 to 1,017 (1,791 to 1,696), `speed_histogram` 70 to 39 |

Keys without a common prefix and a fixed number of final digits, such as UUIDs, gain only from skipping the hash when batches are concatenated.

## On a cluster

`bin/termflow-bench` with 24 workers at 2 million events/s on a 32-vCPU machine, for 100 s, without kills. Cores are those of seconds 68 to 96, from `/proc`.
These are single runs, and the earlier figures are from other runs and days.

| Workload | vCPUs waited, s | Workers | Frontends | Log | Coordinators | Moves and raises | Views over 1 s stale at the end |
|---|---|---|---|---|---|---|---|
| `untuned`, before | | 11.8 | 4.4 | 3.2 | 1.3 | | |
| `untuned`, without the prefetches and the rule below | 38 | 8.0 | 3.5 | 1.7 | 1.2 | 0 | 0 |
| `operations`, the same | 113 | 16.9 | 3.0 | 4.0 | 1.2 | 0 | 84 |
| `untuned`, `1327784d` | 12 | 8.5 | 3.8 | 1.9 | 1.3 | 0 | 0 |
| `operations`, `1327784d` | 4 | 18.7 | 3.0 | 4.0 | 1.2 | 8 | 61 |
| `operations` at 1.3 million events/s, `1327784d` | 246 | 17.6 | 2.3 | 2.7 | 1.2 | 0 | 99 |
| `holdout`, `1327784d` | 13 | 15.6 | 3.9 | 4.9 | 1.2 | 10 | 52 |

The last run of `untuned` had a p99 staleness of 0.40 s, and its 8 checked answers were right. The other runs were stopped before their checks.
`staleness_ms` counts from a view's last epoch without a backlog. It was 95 s for the stalest view of `operations`, and 71 s in `holdout`.

In the first run of `operations`, no view was moved or divided. The three costliest had one task each and a tenth to a third of a worker, although each needs a whole one.
The average worker was 66% busy. A view that lags makes its worker's other views slow, and a majority of slow views counted as a general overload, which blocks all relief.
That cause is inferred from the code, and reproduced in `CapacityTest`. The views of busy workers no longer count while the average worker has room.

That was not enough. Seven raises had happened by second 96, with the average worker at 60%, and the four tasks of `truck_activity` together got a third of a worker.
On the host that withheld its vCPUs, nothing was raised even at two thirds of the rate. When the raises began, and what delayed the others, was not recorded.

## What failed

- Appending text without any branch, by storing each value and overwriting it unless it was new, took 30% of the ingest path against 36%.
  Numbers then replaced the columns with many values, and the others have a cache of two words per value with one predictable branch.
- Marking delimiters in a loop that C2 could vectorize gained nothing: it vectorized only with `-XX:LoopUnrollLimit=300`, and then took 12% of the ingest path against 15%.
- Prefetching the treap's search paths for late rows made `lag` slower (442 to 512 millicores) and left the as-of join unchanged.
- The first rule for computed columns never applied, because a sum of bigints has the type `numeric` and so "can overflow". Giving such sums a precision
  would have changed the plans of most views, and stopped `sum(x)` and `avg(x)` from sharing a call.

## What remains

- A new view has one task, whatever its input, and may be raised only 10 s after the last general overload or recovery, four views at a time.
- Views that lag read their input from the disk, which takes the log from under 2 cores to 4 or 5.
- A sliding aggregate with 200,000 groups takes 700 to 1,000 ns per row, and as-of joins and `lag` 2,000 to 3,000. Most of that is dependent cache misses.
- The frontends' client threads, which parse `COPY` and answer reads, take 2.8 cores.
