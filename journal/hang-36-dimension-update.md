# HANG-36: one dimension update exhausts the heap of a spilled join

Found by an independent tester of the workers' fixes. A smaller variant also fails on `6d0b823e`.

Updating one dimension row of a join of 685 MB exhausts a worker of 128 MB, and resets the view. The smaller variant committed
afterwards; whether this one does was not checked.

The keys that an epoch deletes, `UndoLog.Segment.deletedKeys`, cannot spill.

No fix has been tried.

Test: `reproductions/recovery/dimension_update_exhausts_heap.py`, an expected failure.
