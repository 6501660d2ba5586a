# HANG-30: preempted evaluations exhausted a worker's heap

An independent tester of the fix for [HANG-2](hang-2-slow-expressions.md) found it. No release has it.

**Symptom.** On a worker with 256 MB, 30 views each matched a pattern against a computed value of 15 MB. Their tasks exhausted
the heap, and up to 13 views were suspended.

**Cause.** Time slices let any number of evaluations start, and each retained its values. The only guard was the live heap
after the latest collection, which lags.

**Fix.** `EvaluationScheduler` preempts an evaluation only if all preempted ones fit an eighth of the heap. Each counts with the
bytes that its thread has allocated, up to 128 MiB, so that garbage alone does not prevent time slices on a heap of 1 GiB or more.

**Limits.** An evaluation that retains over 128 MiB is underestimated; only the check of the live heap covers the excess.

**Cost.** An evaluation that does not fit keeps running, or is [repeated later](hang-2-slow-expressions.md).

**Test.** `reproductions/guards/time_slices_exhaust_worker_heap.py`.
