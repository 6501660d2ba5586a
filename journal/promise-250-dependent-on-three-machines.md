# PROMISE-250: a view on a view misses a freshness of 1 s on three machines (open)

An independent tester found it.

**Symptom.** With `freshness = '1 second'` and exactly three failure domains, a frozen worker costs a view on a view 1.11 to 1.13 s. It was 2.2 s before such a
view could leave a worker that [another view had found silent](freshness.md).

**Cause.** The silent machine holds the third copy of every checkpoint, and each level of views waits about 300 ms for it. `DeltaUpload` counts that wait in steps of 150 ms.

**Likely fix.** Do not wait again for a domain that was just silent. It was not built.

**Test.** `tests/freshness/test_freshness_of_dependent.py`, on request, because the miss is within timing noise.
