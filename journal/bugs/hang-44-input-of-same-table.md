# HANG-44: slow views blocked similar input of a fast view

The developer of the fix of [HANG-45](hang-45-input-of-unrelated-views.md) found it. No release has it.

**Symptom.** On a worker of 256 MB, 20 views had a long call on one value of 3 MB. A view that called `lower()` on the same value
waited until long calls ended.

**Cause.** The limit of [CRASH-11](crash-11-queued-evaluations.md) applies before an evaluation shows whether it is long.
The reserves distinguished input only by relation and row size.

**First fix.** `ExpressionCosts.areLinear` tells from the plan whether a task's calls take only a few passes over its input. Regular expressions,
`repeat`, `lpad`, `rpad` and the powers and logarithms of numerics can take more. Linear tasks can always retain a twentieth of the heap,
or one input of any size, whatever the other tasks retain. A wrong estimate can cause a wait, but does not raise the limit.

**Its cost.** Retained input can take 35% of the heap instead of 30%.

**Second fix.** A view with one of those calls still waited, even if its own call was fast. [Byte credits](../byte-credits.md) replaced the limit and its
reserves. Any view gets a row that fits half of the pool's free bytes, and linear tasks have an overdraft of their own.

Once the pool is exhausted, each row of a table has its own overdraft. A wait for the very row that the slow views hold is [HANG-300](hang-300-credit-of-slow-views.md).

**Tests.** `slow_views_block_input_of_same_table.py` and `slow_patterns_block_input_of_fast_pattern.py` in `reproductions/guards`.
`tests/memory/test_credit_isolation.py` has more slow views than the pool admits.
