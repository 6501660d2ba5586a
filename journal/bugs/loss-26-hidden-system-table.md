# LOSS-26: a table named like a system table made backups unrestorable

**Found by** an independent tester of the operator's tools. After `CREATE VIEW ... FROM pg_type` and `CREATE TABLE pg_type`, the view failed, and so did every restore.

**Cause.** Stored text resolved a name to any relation that had it now, and a user's table precedes `pg_catalog`.

**Fix.** In stored text, a name means only a relation on which the view depends, or else a system table (`StoredNames`). A backup saves each view's dependencies. For an
older backup they are the relations with a lower id.

**Cost.** Two more components of a saved view, in `BACKUP` 4.

**Test.** `reproductions/operations/system_table_shadow_breaks_restore.py`, which now also compares the view's rows in both clusters.
