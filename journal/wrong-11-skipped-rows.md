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
| `WindowedCalls` | The other calls delay a row that fails in one window (`is_failing`) until it has left that window. Only failing rows are stored |
| Partial sums of floats and intervals | An overflow yields a marker value (`SumOverflows`), on which the final sum fails. A group that a join discards no longer fails |
| `FirstRowsCache` | It is not used once a row of the result table has failed, because an update can hide or reveal a row |

A stored plan with such a rule is replaced. Until then it refuses reads only if the view skips rows, and if an ordinary
value, not only an overflow, can make it fail.

## What remains

A row that fails in a call with a time window still counts in the other calls if the aggregate reads a join, or if the window
has both bounds. Above a join, the delay would prevent the eager aggregate that bounds the state. With both bounds, the row must count,
leave and count again, which makes every other call a sliding one. `skipped_row_counts_outside_bounded_window.py` shows both.

A plan of an earlier release is not replaced for the overflow of a partial sum or of a windowed call, because nearly every view with
a sum over a join would be.

## Tests

The three scripts, `skipped_partial_aggregate.py`, and 17 more views in `failing.txt`. The random comparison now plans each view again without all or
half of 15 optional rules, and compares the rows that remain; `pipelines.sql` has templates for failing rows and ties. That found
one more difference: an eager aggregate below an outer join, see [HANG-11](hang-11-needless-errors.md).

## Cost

An aggregate with several branches or windows evaluates each argument that can fail once more per branch, and `failed_rows` can count the row
once per branch. The three pruning rules are lost for sort keys with arithmetic. No view in `workloads/` loses a rule or gains a
check. Times were not measured.
