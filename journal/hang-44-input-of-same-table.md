# HANG-44: slow views block similar input of a fast view

The developer of the fix of [HANG-45](hang-45-input-of-unrelated-views.md) found it. It is open.

**Symptom.** On a worker of 256 MB, 20 views have a long call on one value of 3 MB. A view that calls `lower()` on the same value
waits until long calls end. More memory avoids it.

**Cause.** The limit of [CRASH-11](crash-11-queued-evaluations.md) applies before an evaluation shows whether it is long.
The reserves distinguish input only by relation and row size. They also do not help if slow views on many relations and row sizes
have filled them, or if the input does not fit them twice.

**Possible fix.** A task with a long evaluation would have to release its input and repeat its epoch. This was not attempted.
Removing the limit would let the slow views end the worker.

**Test.** `reproductions/guards/slow_views_block_input_of_same_table.py` is an expected failure.
