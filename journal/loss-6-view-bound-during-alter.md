# LOSS-6: a view created during ALTER TABLE made backups unrestorable

**Found by** independent testers of the clients and of the operator's tools. After a `RENAME COLUMN` or `ADD COLUMN` during a
`CREATE MATERIALIZED VIEW`, `backup` succeeded and `restore` restored nothing. After a rename of the table, the view was restored from another table.

**Cause.** An `ALTER` records the old names in the views that exist. A view that was bound before it and created after it got no
such record, so its stored text meant something else than its plan. `restore` stopped at the first view that it could not bind.

**Fix.** The precondition of [LOSS-5](loss-5-block-drops-renamed-table.md) prevents new such views. For those that exist:

- `ViewDefinition.findBindingError` binds the stored text, and compares its relations, column types and use of columns with the view's.
  `backup` fails on a view that differs, and prints its query; `--omit-invalid-views` omits it with its dependents. A replacement refuses to copy it.
- `restore` treats in the same way a view that it cannot bind, or whose text names a table that is younger than the view.
- A plain view whose text names a relation that is not among its inputs fails with `55000`.

**A view that reads both swapped columns.** Comparing the scanned columns missed `gross - net`, which was restored as -20 instead of 20.
Comparing whole plans would refuse correct views, because the planner has changed since. `ColumnRoles` lists the operands, keys and result
columns that derive from each source column, in the stored plan and in a new one. A view is refused if exchanging two columns makes the plans agree on
more roles, and on none fewer.

**Limit.** The old names are stored nowhere. An existing backup of a view whose columns swapped their names holds a valid
query of the other column, and is restored as that. No fix is possible: its `data` file is identical, byte for byte, to that of a cluster which created
the view after the swap and has the other result. A backup that is taken after the upgrade avoids it. A plain view has no plan, so it already follows its text before the backup.

An option without which such a backup is refused was considered. No table records a renamed column, so every backup of that release with a view on two columns of one type would need it,
and the operator has no more evidence than the file. The restored view equals its stored query.

**Cost.** A backup plans each view once.

**Tests.** `tests/upgrades/test_undetected_differences.py` is the expected failure for the limit. `tests/backup/`; `DiskFormatTest` saves every stored view of each release. In `reproductions/`: `clients/concurrent_rename_breaks_restore.py`, `operations/view_created_during_alter_breaks_restore.py`, and
`operations/second_release_misbound_views.py`, which creates such views with `6d0b823e` and restores backups of both versions.
