# HANG-11: errors that PostgreSQL does not raise suspended views

An independent tester of the SQL showed each case on a cluster. On an append-only table the view stayed suspended for good.

| Failing row | Cause | Fix |
|---|---|---|
| Expired, and a second predicate on `now()` fails | Both bounds were one expiry, and a failure without an expiry stays | A filter checks the second bound, and its failure expires with the first |
| Expired by a join with the clock | The other conjuncts were below the join | Those that can fail are above it; a stream keeps them as a prefilter |
| Removed by an enclosing `WHERE`, join or `LIMIT` | A subquery's domain had all outer rows | `SubqueryHoisting` moves the subquery above them |
| In an untaken branch of `CASE`, `AND`, `OR`, `COALESCE` or `FILTER` | The same | `SubqueryGuards` makes the branch's condition a column, which guards the subquery's calls |
| Of an uncorrelated subquery whose branch no row takes | It was computed regardless | `SubqueryGates` stores its failing rows, and evaluates them while an outer row satisfies the branch's condition |
| Below `LIMIT 0` | The input was computed | It is an empty relation |
| Without a match in an outer join | The padded input computed its columns first | The join condition evaluates them, so a skipped row still leaves its match padded |
| Without a match, below an eager aggregate or top-N | The rule evaluated the input's columns | The operands are aggregated instead, or the rule does not apply |
| Not the row that `lag` or `first_value` returns | Arguments were computed for all rows | The window moves their operands, and the call is computed above it |
| In an unused column of an input that a rule copies | All columns broke ties | Only used columns do |
| A time near the end of the range | The expiry overflowed | Bounds use `add_saturating` |

Deferring an outer join's columns without the condition was tried first. With `on_error = 'skip'` it dropped the preserved row, and the
comparison with and without `EagerAggregation` showed the difference.

Stored plans are replaced, which resumes them. Nearly every plan can overflow needlessly, for example in its expiry, so that
replacement waits until a row does (`upgrade_resumes_needlessly_suspended_views.py`).

## What remains

In 4,000 random pipelines, 23 had an error only in Termflow. docs/reference/sql.md lists the kinds:

- An uncorrelated subquery is computed regardless if it has a join, if its branch depends on several tables, an aggregate or `now()`,
  or if the outer query merely has no rows. A gate would copy a join without the filters that bound its state.
- A view of events without a window evaluates a computed column before a join if that is what bounds its state.
- PostgreSQL stops at the first match of `EXISTS` or at a `LIMIT`, and skips a join input if the other is empty.
- In a subquery, an overflow is guarded only in an untaken branch, and only for a product, power or cast of an outer value.

`join_input_fails_beside_empty_input.sql` shows the third. Two fixes for it were rejected without an implementation. A gate on the other input would copy that
input and store the failing rows in every join with a fallible operand. Ignoring recorded failures while the other input is empty needs its row count
over all tasks at each commit, and would still fail a view whose other input has any row.

## Tests and cost

The scripts in `reproductions/sql/`, `PlannerCasesTest`, `failing.txt` and `second_release_defective_plans.py`. A gated subquery reads its table and the outer one once more. A guarded one has
one more key. An outer join evaluates a padded input's arithmetic twice. Times were not measured.
