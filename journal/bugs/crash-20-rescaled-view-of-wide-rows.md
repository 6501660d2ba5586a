# CRASH-20: rescaling a view with very wide rows ends the workers of its dependents

Found by an independent tester of the fix of CRASH-17, whose remainder it is.

**Symptom.** A view had six rows of 8 MB and 12 dependents, on workers of 256 MB. After a change of its parallelism, one or two workers ran out of memory in each of four runs.

**Cause.** A dependent then reads both epochs of its input. `ChangeReader` could not divide 16 adjacent rows, so it admitted such a part as 8 MB and accepted
it at any size. Three heap dumps each had a part of 91 MB. Each division also lowered the admission, until the reads no longer waited.
In addition, every restored or loaded state retained its last chunk, here 8 MB.

**First attempt.** The last division makes 16 slices, each with one row of every run of adjacent rows. After one oversized part, every part of that task takes
the largest admission. `CheckpointChain` releases a chunk that it has applied. The script then passed 5 of 5 runs, with at most 200 MB live.

**What it left.** By the code, the first read of each dependent is still admitted by the mean size of a slice, and receives a whole row of both epochs before it is
found too large. Many more dependents or wider rows can still exhaust the heap.

**Its cost.** A worker reads at most two such parts at once. The script's `FLUSH` took 16 to 29 s on a busy machine. `RowSlice`, which is sent but not stored, has a new field.

**Fix.** [Byte credits](../byte-credits.md). Each request for a page carries a credit, which the owner never exceeds. A part holds its credit until the operators have consumed it.

**Tests.** `WideRowChangesTest`, `tests/memory/test_input_credits.py` and `reproductions/guards/rescaled_view_of_wide_rows_ends_workers.py`.
