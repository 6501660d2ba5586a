# CRASH-11: slow calls of many views on one large value ended a worker

An independent tester of the fix of [HANG-30](hang-30-preempted-evaluations.md) found it. No release has it.

**Symptom.** One stored value of 11 MB under 30 views with a slow call ended a worker of 256 MB. The same value in an input view
exhausted its heap.

**Cause.** Since the fix of [HANG-2](hang-2-slow-expressions.md), a task retains its input during a background evaluation, and nothing
limited the number of such tasks. Keeping the reservation longer would not suffice, because a read that follows a small one never waits.

**Fix.** `EvaluationInputMemory` counts the input of tasks with slow expressions until it is processed. While an evaluation retains
a large input, these tasks share a fifth of the heap. A response that does not fit is discarded, and is read again when it fits.

At first the limit began only with an evaluation. On busy cores, 12 to 19 reads of an input view completed before that, and exhausted
the heap. It now always applies to input whose mean row size exceeds 256 KiB, and a repeated read is checked again when it completes.

**Cost.** Such input is transferred twice. While long calls fill that memory, other views with slow expressions wait for input of
over 256 KiB, unless it fits [a reserve](hang-45-input-of-unrelated-views.md). Views without slow expressions never wait.

**Limits.** Large values that an earlier operator computes or takes from its state, or that arrive through an exchange, are not counted.

**Tests.** `slow_calls_on_stored_value_end_worker.py` and `slow_calls_on_view_value_end_worker.py` in `reproductions/guards`.

[Byte credits](../byte-credits.md) have since replaced this admission.
