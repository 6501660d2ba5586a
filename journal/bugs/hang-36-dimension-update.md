# HANG-36: one dimension update exhausted the heap of a spilled join

**Symptom.** An independent tester of the workers' fixes updated one dimension row of a join of 685 MB. That exhausted a worker of
128 MB, and reset the view. A smaller variant also fails on `6d0b823e`.

**Cause.** The lists of the result rows that an epoch deletes, of their keys, and of the changed input rows of a
later join were arrays on the heap.

**Fix.** They are in pages of the buffer pool.

**Cost.** The effect on throughput was not measured.

**Tests.** `reproductions/recovery/dimension_update_exhausts_heap.py`, `PagedIntStackTest`.
