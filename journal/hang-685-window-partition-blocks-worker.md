# HANG-685: a large window partition blocks one worker after another (open)

**Found** by a tester of `4c728174`.

**Symptom.** `rank()` over one partition of 6.5 million spilled rows stops other views for 8 to 16 s, and resets them.

**Cause**, from the source. `WindowOperator.evaluateSlices` runs a whole partition in one step.

No fix has been tried.

**Test.** `reproductions/guards/window_partition_blocks_worker.py` is an expected failure.
