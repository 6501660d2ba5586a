# HANG-45: slow views blocked the input of an unrelated view

An independent tester of the fix of [CRASH-11](crash-11-queued-evaluations.md) found it. No release has it.

**Symptom.** On a worker of 256 MB, 20 views had a long call on one value of 3 MB. A view that called `lower()` on another table
lacked 100,000 new short rows after 35 s.

**Cause.** All tasks with a call that is not cheap shared one limit in `EvaluationInputMemory`, and the slow views filled it.

**Fix.** Two reserves exceed that limit: one for relations and one for row sizes that use little of the memory. The delay was then 0.4 s.
A timeout of the wait was rejected, because it would admit every slow view too.

**Cost.** Retained input can take 30% of the heap instead of 20%.

**Limits.** See [HANG-44](hang-44-input-of-same-table.md).

**Test.** `reproductions/guards/slow_view_blocks_input_of_other_view.py`.

[Byte credits](../byte-credits.md) have since replaced this admission.
