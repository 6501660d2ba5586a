# WRONG-744: a resumed view lacked flushed writes, without a warning

**Found by** a review of the records.

**Symptom.** After a `FLUSH` had skipped a suspended view, other connections read it without the flushed writes and without a warning, from its resumption until it had caught up.

**Cause.** Only the flushing session remembered the skipped view.

**Fix.** The leader keeps the offsets of each wait that a suspension has ended (`SkippedFlushes`), and marks the view's epoch until it has them. A read then warns, or fails under `fail_suspended_reads`.

**Limit.** A new leader does not know those offsets. Replicating them would add a log entry to each such `FLUSH`.

**Test.** `test_other_connection_is_warned_until_a_skipped_view_has_caught_up` in `tests/flush/`.
