# LOSS-883: a restore onto a short log disk loses the input of a restored view

**Found by** a tester.

**Symptom.** The log disk becomes short while a restore loads the tables without a primary key, although no write is refused. The restore exits with 0 and a warning, and a
view that ran in the source cluster is suspended permanently: `retention has removed offset 18000 of partition 0 of table 1; the log starts at offset 18001`.
If the view also reads a table with a retention, creating it again does not give its result.

**Cause**, read from the source. A restored view is `SUSPENDED` until `StartRestoredViews`, so `RetentionOffsets.isCommittingOrWaiting` omits it from the active offsets.
A short disk lowers the threshold of a compaction. The table with a primary key, which was loaded first, gets a base after the view's saved offset, and
`RetentionPlanner` removes the rows before that base.

**Fix.** The restore fails, and drops what it has created, if a view is suspended for lost input or state although the backup has all that it needs.

**Test.** `reproductions/operations/restore_on_short_disk_loses_view_input.py`.
