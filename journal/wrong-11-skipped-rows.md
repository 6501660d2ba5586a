# WRONG-11: skipped rows displaced good rows, or were counted

Independent testers of the dataflow and of recovery found three cases with `on_error = 'skip'`: a top-N of groups was
empty, `ORDER BY key LIMIT 3` on a view omitted rows, and `count(*)` counted a row that a percentile beside it omitted.

## Cause

The operator that evaluates a failing expression drops the row. A rule that prunes rows early, or copies its input,
assumed that no later operator drops one.

## Fix

| Place | Change |
|---|---|
| `TopNPruning`, `NearestJoins`, `ExtremeJoins` | They do not apply if a later sort key, or another argument of the aggregate, can fail |
| Branches of an aggregate, grouping sets, `PartitionAggregates` | Each copy first evaluates the operands of all copies (`Failures.dropFailingRows`). Unused calls do not count |
| `FirstRowsCache` | It is not used once a row of the result table has failed, because an update can hide or reveal a row |

A stored plan with such a rule is replaced. Until then it refuses reads only if the view skips rows, and if an ordinary
value, not only an overflow, can make it fail.

## What remains

A call with a time window in its `FILTER` is a sliding aggregate of its own. A row that fails in it is omitted from the
calls of that window, and counts in the others. Omitting it from all calls only while it is in the window needs a
join of every row with the clock, which would make bounded state unbounded for every such view, failing or not.

A sum that overflows in a lower level, such as an eager aggregate below a join, omits that partial group instead of the final one.
The comparison with fewer rules shows it in 3 of 4,000 pipelines, all with doubles near 1e308. A correction must carry the failure through
every operator between the levels as a value. `skipped_partial_aggregate.py` shows both cases.

## Tests

The three scripts, and eight more views in `failing.txt`. The random comparison now plans each view again without all or
half of 15 optional rules, and compares the rows that remain; `pipelines.sql` has templates for failing rows and ties. That found
one more difference: an eager aggregate below an outer join, see [HANG-11](hang-11-needless-errors.md).

## Cost

An aggregate with several branches evaluates each argument that can fail once more per branch, and `failed_rows` can count the row
once per branch. The three pruning rules are lost for sort keys with arithmetic. No view in `workloads/` loses a rule or gains a
check. Times were not measured.
