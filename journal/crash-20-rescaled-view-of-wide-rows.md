# CRASH-20: rescaling a view with very wide rows ends the workers of its dependents (open)

Found by an independent tester of the fix of CRASH-17, whose remainder it is.

**Symptom.** A view had six rows of 8 MB and 12 dependents, on workers of 256 MB. After a change of its parallelism, one or two workers ran out of memory in each of four runs.

**Cause.** A dependent then reads both epochs of its input. `ChangeReader` cannot divide 16 adjacent rows, so it admits such a part as 8 MB and accepts
it at any size, here 96 MB.

No fix has been tried.

**Test.** `reproductions/guards/rescaled_view_of_wide_rows_ends_workers.py` is an intermittent expected failure.
