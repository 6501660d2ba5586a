# Numerics in 128 bits, and compact float sums

## Problem

A numeric without a precision of at most 18 is a byte string. Each function decoded it to a `BigDecimal`
and encoded the result. That was 7% of the workers' time on the untuned views. Among 31 further views,
written to cover functions and aggregates, those with `avg`, `round` or `stddev` per key cost 1.5 to
13 µs per row, against 0.1 to 0.6 µs for text and time functions.

## Attempts

The figures are the operators' CPU time for one view at 40,000 rows/s or less, in thousandths of a core.
They are single runs on a busy machine, where differences below 20% are noise.

| Change | View | Before | After |
|---|---|---|---|
| `+ - * /` in 128 bits, one kernel each | The untuned views | 75 | About 50 |
| One evaluator for a tree of numeric functions, which replaced those kernels and the one for rounded quotients | `HAVING stddev(x) > c` | 220 | 127 |
| | `HAVING avg(x) > c` | 67 | 55 |
| | Three `round(avg(x), n)` per key | 138 | 157 |
| Statistics of integers and short numerics skip the conversion to double; sums of numerics keep their trailing zeros | `corr` and `regr_slope` | 543 | 347, with the row above |
| Comparisons are first decided by doubles with an error bound | `abs(x - mean) > 3.5 * deviation` in a join | 390 | 163 |
| | A standard score per row | 79 | 30 |
| An exact float sum keeps 4 of its 35 digits in the row, and other magnitudes in one value that is usually NULL | Two float averages per key | 176 | 115; state 117 to 85 MB |

The rounded averages did not gain. Their cost was encoding, hashing and interning the results, not the
arithmetic. The evaluator now writes its dictionary without hashing, and [short results are their own
ids](text-ids.md); neither was timed alone.

A row that exceeds 128 bits or would fail goes to the `BigDecimal` kernels, so errors have one source.
`DecimalEvaluatorTest` compares the two on random trees, with operands near powers of 2 and 10, and
comparisons of nearly equal values.

## Not built

- Evaluating `HAVING` and the projection above it at each read. A whole read would scan every group,
  however few pass.
- A sliding `min` or `max` of text as one row per distinct value. It wins with few values per group, and
  stores every row with many. Such views still keep one row per group and second.
