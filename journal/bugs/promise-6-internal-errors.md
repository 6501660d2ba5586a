# PROMISE-6: valid SQL failed with XX000

An independent tester of the SQL found the first two; the random comparison had found the third.

| Query | Cause | Fix |
|---|---|---|
| A subquery of a group key or an aggregate's argument appears again above the aggregate | It reused the column from below the aggregate | A use outside a group key is bound again, in its own clause |
| `corr(DISTINCT a, b)` of integers; also `max(a - b)` beside `count(DISTINCT a - b)` | The reducer split an argument, of which only the whole is a distinct key | It reduces placeholders for the distinct arguments |
| `grouping()` in a subquery or a function in `FROM` was refused | It always belonged to the innermost query | It belongs to the query whose columns it names, as an aggregate does |

Tests: `repeated_subquery_above_aggregate.sql`, `distinct_statistics_of_integers.sql` and `PlannerCasesTest`. No cost.
