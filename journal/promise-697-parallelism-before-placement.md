# PROMISE-697: a batch saw no tasks after it had set a view's parallelism

**Found by** the whole test run: `test_batch_reads_like_separate_statements[tasks-pipeline]` counted 0 rows in `termflow.tasks` instead of 2.

**Cause.** In a batch, the change resets the view, and the leader records its members in a second entry. It answered after the first, so the next statement raced with the second.
`FLUSH` does not wait, because the view already contains all writes.

**Fix.** The leader answers after the placement, unless that has to wait for workers or a checkpoint.

**Test.** `test_batch_returns_after_the_placement_of_its_parallelism`.
