# A direct-addressed cache in front of the hash indexes

## Problem

Key lookups were 28% of operator CPU. A task runs once per epoch with cold caches, and a lookup read a hash slot and
then the row, to compare the key. On this machine a random access cost about 50 ns even in loops without branches.

## Choice

Most group keys are identifiers, time windows or interned strings, so each column is a narrow arithmetic progression.
`DirectKeyCache` samples a base, stride and width per column from a batch. One multiplication by the stride's modular
inverse and one rotation yield a value's offset, and the mapping is a bijection, so a small offset proves both
divisibility and range. The offsets address an `int` array. Columns that do not fit become a tag in the slot.

It is a cache and not a second kind of index: outliers and NULLs take the hash path, moving the ranges only discards the
array, and a restore does not build it. It turns itself off when most lookups insert, or when tags evict each other.
It costs up to 8 MB per table.

## Measurements

`OperatorBenchmark`, 2 tasks per view, thread CPU time in ns per input row. The machine's load average was 10 to 500,
and **unchanged code varied by about 25% between runs**, so only larger differences mean something. "Concurrent" runs
ran both versions at the same time. Each figure is one run.

| Change | Sample | Before | After |
|---|---|---|---|
| The cache without tags, with a two-slot probe without branches, batched undo marking, and results computed on read (one measurement for all) | `speed_histogram_all0` | 30 | 12 |
| | `traffic_grid_all0` | 55 | 31 |
| | `carrier_speed_all0` | 64 | 25 |
| | `duty_by_chapter_all0` | 1,304 | 124 |
| | `active_vehicles_all0`, whose 32 key bits did not fit | 114 | 154 |
| The same, with `FirstRowWriter`'s selection pass and the faster column packing | `vehicle_position_all0` | 252 | 125 |
| Tags, and the widest column in the low bits | `active_vehicles_all0` | 179 | 48 |
| Prefetching slots in windows of 128 instead of 4,096 | Joins, concurrent | 676 | 644 |
| Applying a projection's expiry guard only after a failure | `traffic_grid_all0`, concurrent | 39 | 30 |

## Failures

- A separate loop for tags, so that untagged caches run fewer instructions: 34 against 33 ns and 17 against 16 ns
  (concurrent). Reverted.
- Moving the key comparison of `FirstRowWriter` behind a plain gather: 146 to 131 ns, which is within the noise. The
  access to the 56-byte row remains the largest cost of `vehicle_position`.
- The cache gains nothing on keys that slide, such as the shipment ids of `current_status` (588 against 573 ns).
- Pre-reduction now needs a factor of 3 instead of 2, and retries after 128 times its input instead of 32. Both come
  from estimates of its cost, and were not measured separately.
