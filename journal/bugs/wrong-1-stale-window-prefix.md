# WRONG-1: identical rows got the rank of an expired row

An independent tester of the dataflow predicted it from the code, and then showed it on a cluster: after a
reset, `rank()` over a time window gave two identical rows the rank 33 instead of 1.

## Cause

A table of an append-only input can store one row several times. `StoredRowOrder` compared such copies as
equal, so `SuffixSlicer` could take the second copy for the first change of a group. The slice then started
at the first copy, which the epoch deleted, and its prefix stayed cached under a free row id. A later pair
of identical rows with that id inherited the prefix.

## Fix

Copies are ordered by their row ids, which makes the order strict. `SuffixSlicer` checks that no slice starts
at a changed row. The only other user of the order, `RowTreap`, accepts any order of copies.

Stored state gives no sign of the damage. `PlanDefect.STALE_WINDOW_PREFIX` therefore replaces each view of
`6d0b823e` that has running calls over expiring, append-only rows. The first release merged all copies, so
its plans are not affected. If retention has removed its input, see
[WRONG-18](wrong-18-defective-plan-serves-rows.md).

## Tests

`Thresholds` lowers 19 sizes to a few rows under `-Dtermflow.smallThresholds=true`. In that mode
`RandomPlanTest` also repeats recent rows, and a quarter of its seeds restore after every epoch.

The first attempt, with up to 60 changes per epoch, passed without the fix: a pair of copies was almost never
the first change of its group. `runningWindowsMatchModelWithFewChangesPerEpoch`, with at most 7 changes and
the new check, fails without the fix at seed 3. `reproductions/dataflow/duplicate_rows_get_wrong_rank.py` is the
original case.

## Cost

One more comparison for identical rows, and one replacement of each such view after the upgrade.

## A second find

With small thresholds, 12 of 3,000 random pipelines failed with `XX000`. `PercentileOperator` emitted a result
for a group whose changes continued in the next step, and retracted it later. A one-off query treats all inputs as
append-only, so the join with its other aggregates rejected the retraction. With the default thresholds
it needs over 2,048 groups, after which the join stops merging equal rows. The operator now visits the changes in the order of their groups;
`OrderedFunctionsTest.percentileOfSeveralStepsIsJoinedOnce` shows it. Views were not affected.
