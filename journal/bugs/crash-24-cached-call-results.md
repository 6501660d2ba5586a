# CRASH-24: the cached results of expensive calls exhausted a worker's heap

The developer who read the heap dumps of [CRASH-21](crash-21-restarts-under-large-rows.md) found it.

**Symptom.** 40 views with a regular expression over 3.5 MB of distinct values ended a worker of 128 MB.

**Cause.** `CallResultCache` retains up to 4 MiB for each expensive call of each task, and no budget counts that.

**Fix.** The entries are softly referenced, so the JVM discards them before it throws `OutOfMemoryError`. The call then computes them again.

**Cost.** Until then they count as live heap, which can make state spill, as before.

**Test.** `reproductions/guards/cached_call_results_end_worker.py`.
