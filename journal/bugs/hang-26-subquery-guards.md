# HANG-26: the guards of subqueries caused errors of their own

Independent testers of the SQL found four defects in the fix of [HANG-11](hang-11-needless-errors.md).

| Test | Cause | Fix |
|---|---|---|
| `subquery_chain_doubles_plan.py` | In a `COALESCE` of 12 subqueries each guard read all earlier ones, so each domain copied them and the plan was refused | At most three guards of a query block read new subquery results; later ones keep the conditions up to there |
| `subquery_guard_fails_on_filtered_row.sql` | The branch's condition was evaluated below a filter | A condition that fails counts as false in the guard |
| `subquery_fails_outside_filter_with_subquery.sql` | A condition that read a later subquery was dropped as a whole | Its other conjuncts stay in the guard |
| `unnested_element_fails_in_untaken_branch.sql` | Inner operands of a condition were unguarded, to keep join keys | They are guarded unless the condition reads a table |

**Cost.** A condition that can fail is evaluated once more. The fifth and later subqueries of such a chain can fail on a row that an earlier one has decided.
