# PROMISE-22: a backup saved the table of an uncommitted block

An independent tester of the operator's tools found it.

**Symptom.** After a backup during the `COMMIT` of a block that creates and fills `t`, the restored cluster had a table `"t (replacement)"`.

**Cause.** The backup omitted unfinished replacements of views, but not those of tables.

**Fix.** It omits both.

**Cost.** None.

**Test.** `reproductions/operations/backup_contains_uncommitted_table.py`.
