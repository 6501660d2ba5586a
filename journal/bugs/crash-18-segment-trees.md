# CRASH-18: the segment trees of many window views exhausted a worker's heap

An independent tester found it while checking the fix of [CRASH-10](crash-10-wide-rows.md).

**Symptom.** 24 views with four window aggregates over one partition of 16,000 rows filled a worker of 256 MB. An unrelated view was
over 10 s stale, and on 128 MB views were reset or suspended.

**Cause.** `SegmentTree` stored up to 32,768 boxed nodes. Each call has a tree for the old and for the new rows, a task retains them
between its steps, and no budget counts them: about 6 MB per view.

**Fix.** A tree stores one node per 32 rows, at least 512 and at most 32,768, and recomputes the others in the same order, so no result changes.

**Limits.** The nodes are still outside the budget, so many views over partitions of a million rows each need as much as before.

**Cost.** Trees of over 256 rows recompute their lower nodes. The effect on throughput was not measured.

**Test.** `reproductions/dataflow/segment_trees_exhaust_heap.py`.
