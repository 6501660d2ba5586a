# PROMISE-250: a view on a view missed a freshness of 1 s on three machines

An independent tester found it.

**Symptom.** With `freshness = '1 second'` and exactly three failure domains, a frozen worker cost a view on a view 1.11 to 1.13 s. It was 2.2 s before such a
view could leave a worker that [another view had found silent](../freshness.md).

**Cause.** The silent machine holds the third copy of every checkpoint, and each epoch of each level of views waited about 300 ms for it.

**Fix.** `HolderSilence` measures a holder's silence across all tasks of a worker. Once it has lasted for a view's timeout, that view's uploads do not wait for the holder.
Views without a short freshness wait as before. In five simulations of nested views, the worst staleness fell from 1.25 to 1.36 s to 0.50 to 0.75 s.

**Remaining.** A frozen machine that also leads the coordinators or the log adds their failover. That case was not measured again.

**Tests.** `FreshnessTest.dependentOnThreeMachinesWaitsForASilentHolderOnce`, and `tests/freshness/test_freshness_of_dependent.py` on request.
