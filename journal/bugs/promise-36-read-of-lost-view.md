# PROMISE-36: a read of a permanently lost view waited for 60 s

Found by an independent tester of the operator's tools.

**Symptom.** All checkpoint copies were lost after retention. Each read waited 60 s, and then got the retryable `40001` without the cause.

**Cause.** The read repeated every failure to reach a chunk, also when no rebuild was running.

**Fix.** After a failed read of a lost epoch of a suspended view, the statement fails with `55000` and the view's `last_error`.
The first attempt omitted reads in a block, as an independent tester found.

**Test.** `reproductions/operations/read_of_lost_view_blocks.py`.
