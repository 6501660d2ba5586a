# CRASH-17: wide rows of an input view exhausted the heaps of workers

An independent tester of operations saw it once, with 22 views on rows of 0.1 to 3 MB, after the kill of a worker.

**Symptom.** Workers of 256 MB exited with "out of memory: Java heap space". It needs no kill: 24 dependents of a view with 14 rows of 1 MB
exhausted the heap of one worker.

**Cause.** Two heap dumps showed batches of 11 and 22 MB, and 102 MB in unfinished parts of `ChangeReader`s.

- `ResultCursor` limited a batch by its row count only, so the first page of changes, which needs no admission, had any size.
- A part that is too large is divided, but 16 adjacent rows stay in one slice. Each division halved the expected size, until the
  reader accepted the part at any size, with an expected size so small that it [never waited](crash-1-view-input-memory.md).

**Fix.** `ResultCursor` ends a batch at the `GatherLimit`. An indivisible part that exceeds the size limit is discarded, and read
again with an admission of half the memory for active parts, so a worker reads at most two of them at once.

**Limits.** A part still held 16 adjacent rows of both epochs at once ([CRASH-20](crash-20-rescaled-view-of-wide-rows.md)).

**Cost.** The start of such a part is read once more, and its readers take turns.

**Test.** `reproductions/recovery/wide_rows_of_input_view_exhaust_heap.py`.

[Byte credits](../byte-credits.md) have since replaced this admission.
