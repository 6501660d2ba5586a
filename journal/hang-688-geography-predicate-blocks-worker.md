# HANG-688: one geography predicate blocks every worker in turn (open)

**Found** by a tester of `4c728174`.

**Symptom.** `ST_Intersects` on two geographies of 30,000 vertices blocks each worker in turn for over 40 s.

**Cause**, from the source. `SphereShape.findNearestPoints` is quadratic, and never checks its `CancellationScope`.

No fix has been tried.

**Test.** `reproductions/guards/geography_predicate_blocks_worker.py` is an expected failure.
