# SECURITY-924: COMMIT creates a materialized view after SELECT on its input was revoked

**Found by** a tester.

**Symptom.** A block creates a materialized view, another session revokes `SELECT` on its input, and `COMMIT` succeeds. The view runs and depends on the
table, but its owner cannot read it. `4c728174` does the same.

**Cause**, read from the source. `Requirement` has no kind for a privilege on a relation, and `CommitPrivileges` repeats only those of writes.

**Fix.** The commit also checks `SELECT` on the relations that a new materialized view names.

**Test.** `test_commit_of_a_materialized_view_needs_select_on_its_input` in `tests/privileges/test_concurrent_role_changes.py`.
