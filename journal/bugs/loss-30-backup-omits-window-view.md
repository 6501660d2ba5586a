# LOSS-30: a backup omitted correct window views of an earlier release

An independent tester of the operator's tools found it. The fix of [LOSS-6](loss-6-view-bound-during-alter.md) caused it.

**Symptom.** After an upgrade, `backup` omitted a view of `6d0b823e` with `rank()` beside `sum() OVER ()`, and its dependents.
A replacement of the view's input failed with `55000`. If the unnamed column was a primary key, the whole backup failed.

**Cause.** `ViewDefinition.findBindingError` took a scanned column that the query does not name as proof of swapped names.
That release scanned every column to break ties.

**Fix.** The check also requires a column that the query names and the stored plan does not scan. A plan that only scans more is accepted.
The check binds the query without a column, which now also works for a key column.

**Cost.** A swap of names goes undetected in a view whose plan scans every column.

**Tests.** `backup_omits_upgraded_window_view.py` and `backup_fails_after_upgrade.py` in `reproductions/operations/`.
