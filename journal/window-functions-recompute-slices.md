# Window functions recompute slices

## Problem

One inserted row can change the result of every row of its partition, and there are many functions,
frames and exclusions. An incremental algorithm for each would be a lot of code to get exactly right.

## Options

The benchmark is `v - lag(v)` over 1,000 partitions of 300 rows in a 60-second window, with 512 new
rows per epoch. Each figure is one run on a fully loaded, shared machine.

| Option | µs per input row |
|---|---|
| Sort each changed partition, evaluate it on the old and the new rows, and emit the difference | 67.6 |
| Cache each partition's order, and evaluate only slices around the changes | 7.5 |

The gains of the cache and of the slices were not measured separately.

## Choice

The second, with the same evaluator. A slice is treated as a whole partition. Its results near the
ends are wrong, but identically so in the old and the new rows, so they cancel. No output is stored:
a retraction is recomputed, so evaluation must be deterministic to the bit. Short frames therefore
fold floating-point values in row order, because a segment tree's rounding depends on the slice.

Ranks, running aggregates, `RANGE` frames and ordered aggregates still evaluate the whole changed
partition. Its sort (a bottom-up merge sort) and its evaluation now proceed in steps, so they do not
block the worker's other views. The linear passes between them (gathering the rows, finding peers,
building a segment tree) and one ordered aggregate's value still take one step per partition. The
step lengths were not measured.

## A mistake

Peers were first ordered by column position, with tie-breaking columns placed first. That lost
their direction, and `row_number() OVER ()` on a subquery sorted descending disagreed with
PostgreSQL. The plan now carries the tie-breakers as sort keys.
