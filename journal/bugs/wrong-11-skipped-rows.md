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
| `WindowFailures` | The other calls omit a row while it is in a window whose call fails on it (`is_failing`). They aggregate disjoint parts of their input separately, so each stays append-only or bounded |
| Partial sums of floats and intervals | An overflow yields a marker value (`SumOverflows`), on which the final sum fails. A group that a join discards no longer fails |
| `FirstRowsCache` | It is not used once a row of the result table has failed, because an update can hide or reveal a row |

A stored plan with such a rule is replaced; for an overflow in a partial sum or a windowed call, only once a row overflows. See
[WRONG-18](wrong-18-defective-plan-serves-rows.md) for its reads.

## Tests

The three scripts, `skipped_partial_aggregate.py`, `skipped_row_counts_outside_bounded_window.py`, and 27 more views in `failing.txt`. The random comparison now plans each view again without all or
half of 15 optional rules, and compares the rows that remain; `pipelines.sql` has templates for failing rows and ties. That found
one more difference: an eager aggregate below an outer join, see [HANG-11](hang-11-needless-errors.md).

## Cost

An aggregate with several branches or windows evaluates each argument that can fail once more per branch, and `failed_rows` can count the row
once per branch. The three pruning rules are lost for sort keys with arithmetic. No view in `workloads/` loses a rule or gains a
check. Beside a windowed call that can fail, an upper bound or an outer join adds a level of aggregation and a copy of the joined
table. If that call reads both inputs of a join, the other calls store each row for its window. Times were not measured.
