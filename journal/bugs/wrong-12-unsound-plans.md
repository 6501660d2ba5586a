# WRONG-12: plans that lost or invented rows

An independent tester of the SQL compared each case with PostgreSQL 15; the scripts are in `reproductions/sql/`.

| Script | Cause | Fix |
|---|---|---|
| `distinct_on_drops_unnested_rows` | `DISTINCT ON` was above the set-returning function | It is below, if the query has an `ORDER BY` and no key reads the function, as in PostgreSQL |
| `rollup_total_differs_from_subtotals` | Each grouping set chose among ties by the columns that it used | `GroupingSets.alignCopies` breaks the ties |
| `correlated_float_sum_loses_rows` | Copies were recognized by equal plans, and decorrelation changes a plan | Compared sums of the same columns count as copies, whatever rows they select |
| `null_extreme_loses_rows` | A conjunct without columns empties a global aggregate's input, but leaves its row | `ExtremeJoins` does not apply if NULLs match |
| `union_without_columns` | An aggregate without keys always has a row | A constant key; also for `SELECT DISTINCT` |
| `percentile_fraction_in_rollup` | The fraction was read from the input rows | Keys that a set lacks are NULL in it |
| `rounded_now_shifts_expiry` | A cast to `timestamptz(0)` was inverted as the identity, and a later cast rounded the bound | The rounding is inverted exactly, so the state stays bounded |

Each has a `PlanDefect`. `second_release_defective_plans.py` checks the upgrade, and that five correct views keep their identity.

The tie that was suspected in `above_correlated_average` needed no change: `pipelines.sql` compares `1.8 * avg` with
PostgreSQL, and `EvaluationOrderTest` has an exact tie.

## Tests

The scripts, `PlannerCasesTest`, and the comparison with each optional rule on and off; see [WRONG-11](wrong-11-skipped-rows.md).

## Cost

More floating-point sums add in `numeric`: all that a query compares with another sum of the same column. A `DISTINCT ON`,
`LIMIT` or window below grouping sets sorts by all columns that the query uses. Neither was measured.
