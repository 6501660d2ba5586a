# HANG-689: a running sliding minimum cannot be restored (open)

**Found** by a tester of `4c728174`.

**Symptom.** A sliding `min` over 1.3 million distinct seconds runs on workers of 512 MB, but is suspended after a restart.

**Cause**, from the source. `ExtremeCandidates.linkRows` keeps 128 bytes per second on the heap during a restore.

No fix has been tried.

**Test.** `reproductions/recovery/sliding_minimum_cannot_be_restored.py` is an expected failure.
