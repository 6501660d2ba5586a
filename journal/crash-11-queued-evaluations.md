# CRASH-11: slow calls of many views on one large value end a worker

Found by an independent tester of the fix of [HANG-30](hang-30-preempted-evaluations.md). `6d0b823e` passes. `018e9477` fails,
so time slices are not the cause.

One stored value of 11 MB under 30 views with a slow call ends a worker of 256 MB.

The likely cause, not confirmed by a heap dump, comes from the fix of [HANG-2](hang-2-slow-expressions.md): `SourceReader` releases
the reservation of its input while `EvaluationQueue` retains the batch.

No fix has been tried.

Test: `reproductions/guards/slow_calls_on_stored_value_end_worker.py`, an expected failure.
