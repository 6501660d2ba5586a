# HANG-44: slow views blocked similar input of a fast view

The developer of the fix of [HANG-45](hang-45-input-of-unrelated-views.md) found it. No release has it.

**Symptom.** On a worker of 256 MB, 20 views had a long call on one value of 3 MB. A view that called `lower()` on the same value
waited until long calls ended.

**Cause.** The limit of [CRASH-11](crash-11-queued-evaluations.md) applies before an evaluation shows whether it is long.
The reserves distinguished input only by relation and row size.

**Fix.** `ExpressionCosts.areLinear` tells from the plan whether a task's calls take only a few passes over its input. Regular expressions,
`repeat`, `lpad`, `rpad` and the powers and logarithms of numerics can take more. Linear tasks can always retain a twentieth of the heap,
or one input of any size, whatever the other tasks retain. A wrong estimate can cause a wait, but does not raise the limit.

**Cost.** Retained input can take 35% of the heap instead of 30%.

**Limits.** A view that has one of those calls itself still waits for large input behind slow views, even if its own call is fast.
Only running the call shows that. A task with a long evaluation would have to release its input and repeat its epoch, which was not attempted.
Removing the limit would let the slow views end the worker.

**Tests.** `reproductions/guards/slow_views_block_input_of_same_table.py`. `slow_patterns_block_input_of_fast_pattern.py` is an expected failure.
