# WRONG-21: row counts near 2^63 wrapped

The [journal of the join's limit](../retractable-errors.md) named two gaps, which had no test. `JoinOverflowTest` now reproduces both,
and `series_wraps_row_count.py` the first on a cluster.

| Gap | Fix |
|---|---|
| A set-returning function multiplied the weights of a join's pairs again | `RowCountLimit` sums the function's output weights, and fails the epoch with `22003` above a join's limit |
| After an increase of the parallelism, one task kept its old share while the others filled theirs | `MultiplicityLimiter` withdraws the excess pairs, which become failing rows. An append-only join cannot retract, and fails the epoch |

The function cannot withhold rows as the join does: it sees only changes of weights, and a row's retraction can reach another task.
Its error therefore cannot be skipped, and the view does not resume by itself: it needs a `RESET` after the rows are deleted.

## Cost

One addition per output row with a weight. Each such operator has one more table, after all others, so older checkpoints load
unchanged. It is empty below 2^40 rows. A view of an earlier release starts counting at 0.
