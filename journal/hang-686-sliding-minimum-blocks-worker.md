# HANG-686: a sliding minimum of a rising value blocks its worker (open)

**Found** by a tester of `4c728174`.

**Symptom.** A sliding `min` of a rising value over a million rows stalls other views for 40 s, and its worker is declared dead.

**Cause**, from the source. `ExtremeCandidates.findPrevious` is linear in the candidates if the partitions arrive out of order.

No fix has been tried.

**Test.** `reproductions/guards/sliding_minimum_blocks_worker.py` is an expected failure.
