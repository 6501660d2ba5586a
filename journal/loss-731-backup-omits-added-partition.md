# LOSS-731: a backup omitted the rows of a partition that was newer than a saved epoch

**Found by** a tester of the operator's tools.

**Symptom.** After `SET (partitions = n)`, `backup` succeeded without the new partitions' rows, which a lagging view had yet to read.

**Cause.** The lease and the export took their offsets from the saved epochs, which lack those partitions.

**Fix.** Retention, the lease and [`NeededOffsets`](loss-730-backup-lease-starts-late.md) share `PartitionRange.listReaderOffsets`, which has offset 0 for them.

**Test.** `test_partition_that_is_newer_than_the_saved_epoch` in `tests/backup/test_needed_rows.py`.
