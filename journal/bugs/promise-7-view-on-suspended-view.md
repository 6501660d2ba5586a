# PROMISE-7: a view on a suspended view and its table could not be created after a compaction

**Found by** the independent tester who checked client histories. `CREATE` failed with "retention has removed offset 0", on a table without retention.

**Cause.** A view with a failing row keeps consuming its input, so the log is compacted beyond its last good epoch. A new dependent needs the table at that epoch.

**Fix.** If the log cannot serve the prefix of a dependent's first epoch while an input is suspended, the dependent waits for that input, as it does when its inputs have no
common cut: `CREATE` warns, and the view starts when the input resumes. If the input has just resumed, the dependent resets and takes a newer epoch.

**Not chosen.** Retaining the log from the last good epoch would let one failing row stop a table's compaction.

**Cost.** None.

**Test.** `reproductions/history/view_on_suspended_view_fails_after_compaction.py`.
