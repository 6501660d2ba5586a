# PROMISE-740: a restore kept the schema public that the saved cluster had dropped

**Found by** a tester of the operator's tools.

**Cause.** A restore only added entries to those of the target.

**Fix.** It drops the target's `public`, with its default privileges, if the backup lacks that schema.

**Test.** `test_restore_omits_a_removed_public_schema` in `tests/backup/`.
