# LOSS-730: a backup with a slow start lacked the input of its views

**Found by** a tester of the operator's tools.

**Symptom.** If the log's snapshot took over 15 s, `backup` succeeded, and the restored view was suspended permanently.

**Cause.** The lease of `BeginBackup` was first renewed after the snapshot. The export then took each removed offset for that of a view which had lost its input earlier, and skipped the view.

**Fix.** The renewal starts before the snapshot. `NeededOffsets` fixes the first needed offset of each partition before any row is read, and any later removal fails the backup.
A removed offset is accepted, with a warning, only if the coordinator confirms that the view has failed and is still at that offset. A view without a commit needs all retained rows.

**Cost.** A backup fails while a stalled view has lost its input but is not yet suspended.

**Test.** `test_snapshot_that_outlasts_the_first_lease` in `tests/backup/test_needed_rows.py`.
