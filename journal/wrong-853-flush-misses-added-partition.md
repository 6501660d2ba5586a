# WRONG-853: FLUSH misses a suspended view's missing write to an added partition

Found by a tester.

**Symptom.** A view is suspended at an epoch that precedes `ALTER TABLE ... SET (partitions = n)`, and lacks only writes to the added partitions. `FLUSH` gives no warning.
Once the view resumes, that connection reads a result without the flushed write, also with `termflow.fail_suspended_reads = on`.

**Cause.** `ViewWaiter.recordIfSkipped` compares only the partitions that the committed epoch lists, so the view is not recorded as skipped.

**Fix.** The comparison starts from the required offsets, with `PartitionRange.isAheadOf`, for which a missing partition is empty.

**Test.** `reproductions/recovery/flush_misses_write_to_added_partition.py`.
