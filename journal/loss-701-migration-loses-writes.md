# LOSS-701: a column migration in one query lost concurrent writes

A tester of the clients found it.

**Symptom.** `ADD COLUMN; UPDATE; DROP COLUMN; RENAME` left NULL in the rows of concurrent writers and of open blocks. `CREATE; INSERT ... SELECT; DROP; RENAME` lost whole rows.

**Cause.** Nothing ordered other writers with the copy and the publication.

**Fix and cost.** See [migration fences](migration-fences.md).

**Test.** `tests/transactions/test_migrations.py`.
