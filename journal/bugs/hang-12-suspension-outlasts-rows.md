# HANG-12: a view stayed suspended after its rows were corrected or deleted

## Symptom

An independent tester of recovery found two cases.

- A view with an index on a computed column stayed `SUSPENDED` after its failing row was corrected.
- A view that had exceeded its `state_limit` stayed suspended after the excess rows were deleted, also
  after `RESET`, although a new view with the same query and limit ran.

## Cause

- `SecondaryIndex` computed the indexed columns of rows that readers do not see. The error failed the
  task, which ends a view for good, instead of being recorded as a failing row.
- Each attempt replayed the log from the committed offsets. Its first epoch ended among the dead
  insertions, and even a longer one would have kept the pages that they allocated.

## Fix

- The index omits the rows that `ResultTable.validRows` hides.
- After an exceeded limit, the first epoch reads to the end of the log, and `NetInput` cancels the changes
  of keyed tables before the operators see them. A task stops this epoch at twice the limit.
- A restored state also keeps the old versions of the rows that the epoch retracts. A view that reads only
  keyed tables and views therefore starts the attempt from an empty state, like a new view.
  One that also reads an append-only table alternates, and a rebuild that lacks input only suspends it again.

- Once retention had removed input, only attempts from the restored state were left, and they counted the old
  versions. In the term of such an attempt, a task over its share of the limit subtracts the undo images, the
  values that only those refer to, and the unused bytes of its arena.
- The first excess of a view on keyed tables or views no longer suspends it, which had made `CREATE` fail on
  dead rows, as another tester found. The attempt follows at once, and only its failure suspends the view.

## Cost

Each attempt reads the view's keyed tables and input views again, and holds the columns that it reads of
those tables in spillable memory. A new coordinator leader makes one ordinary attempt first. A view that really
exceeds its limit resets once before it is suspended.

A view that also reads an append-only table reads that whole log at every second attempt. Until the old versions
are released, a view can occupy more than its limit. Unused slots of rows and indexes still count as state.

## Tests

`index_suspends_view_permanently.py`, `state_limit_suspension_outlasts_deleted_rows.py`,
`state_limit_counts_replaced_rows.py`, `state_limit_rebuild_lacks_input.py`,
`state_limit_counts_replaced_rows_after_retention.py`, `dead_rows_fail_view_with_state_limit.py`, and
`SchemaChangeTest.stateLimitIgnoresDeletedRows`.
