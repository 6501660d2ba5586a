# SECURITY-925: an administrator that becomes READONLY keeps a table that it creates meanwhile

**Found by** a tester.

**Symptom.** The administrator creates a table between another session's `BEGIN; ALTER ROLE ... READONLY` and its `COMMIT`. Both succeed, and the read-only role
can still write and drop that table, as in [PROMISE-739](promise-739-demoted-administrator.md).

**Cause**, read from the source. `RoleEdits.reassignObjects` lists the role's objects when the statement runs, and the commit does not check that the list is complete.

**Fix.** The commit fails with `40001` if the role has gained an object. A `CREATE` that is running at that moment can still finish; `REASSIGN OWNED` then passes its object on.

**Test.** `test_demotion_includes_a_table_that_was_created_before_its_commit` in `tests/privileges/test_concurrent_role_changes.py`.
