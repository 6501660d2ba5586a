# Expressions as shared vector kernels

## Problem

The freight views filter about 290 million rows a second, in 400 small JVMs where JIT warm-up costs more than rows. Errors must match PostgreSQL: an overflow in a NULL row, or in a row that CASE excludes, must not suspend a view.

## Choice

An expression is a tree of evaluators over a few shared loops. Generated code starts cold exactly when a view moves and must catch up, so it [only replaces long arithmetic later](generated-loops-or-shared-kernels.md). Overloads are defined by name on first use, so a worker links only the lambdas that its views call, and never loads RE2/J or Jackson unless a view needs them.

- Kernels ignore NULL flags. A cheap kernel runs on all rows, and only if it fails is it run again without the NULL rows. Other kernels get the rows without NULL at once.
- A comparison with a constant is a wrapping range test, so one loop without branches serves all six operators.
- A call whose one varying argument has a small dictionary runs once per entry.
- Numeric precision is derived statically. A result that fits 18 digits cannot overflow, and needs no check.

## Measurements

`ExpressionBenchmark`: CPU nanoseconds per row, 32 batches of 4,096 random rows. The 32-core machine had a load average of 55 to 90, so the noise is large. Each range covers the medians of three runs; old and new versions ran at the same time.

| Expression | ns per row |
|---|---|
| Integer column against a constant, as a filter | 0.8 to 1.4 |
| Text `=`; text `IN`, as filters | 0.7 to 1.0; 1.2 to 1.3 |
| Three conjuncts, the first keeping 1 row in 12 | 1.1 to 1.3 |
| Geofence: five double operations and a comparison | 6.8 to 10.2 |
| `date_bin`, `date_trunc('minute')` | 2.8 to 3.5 |
| `floor(x * 5)::integer`; `x / 10 * 10` | 3.5 to 5.2; 3.7 to 4.6 |
| `CASE` on longs; `CASE` that mixes numeric scales | 7.9 to 9.6; 26 to 30 |
| Numeric product within 18 digits | 0.9 to 1.0 |
| Timestamp difference | 7 to 10 |
| Parsing smallint; integer; double; numeric(9,2); text; timestamptz | 6 to 7; 12 to 15; 22 to 23; 21 to 24; 26 to 28; 29 to 36 |

Each change by itself:

| Change | Before | After |
|---|---|---|
| Integer filter: test in one loop, compact in a second | 1.3 to 2.6 | 0.8 to 1.4 |
| Parse timestamps eight bytes at a time | 38 to 60 | 22 to 34 |
| `round(a / b, 2)` as one division | 746 to 868 | 200 to 231 |
| Numeric product over 18 digits through `multiplyHigh`, not `BigDecimal` | 106 to 149 | 91 to 103 |

## What did not work

- The first guess was that one fused filter loop beats two passes. In a stand-alone test the fused loop took 1.0 to 1.4 ns, two passes 0.6 to 1.0, and two ways of building 64-row bit masks 0.9 to 2.7. The masks lose most when half the rows match.
- The 128-bit product gained less than expected. What remains is encoding the digits and adding them to a dictionary.
- Running an infallible call on every dictionary entry crashed for uuid: the entry of a NULL row may be empty, which is valid only for text.

## Headroom

Every node allocates its result, which is probably most of the geofence cost; reusing buffers is untried. Wide numerics would need a 128-bit vector kind to get near the long path.
