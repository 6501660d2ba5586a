# PROMISE-971: identical retries that 4c728174 accepts fail after the upgrade

**Found by** a tester. Open.

**Symptom.** `4c728174` stores a query with a write id, and accepts its retry. After the upgrade, also a finalized one, the retry fails with `22023` if the query first writes a table that it creates,
has two write ids, or replaces a view. Nothing changes, but the message advises a higher sequence, which would store the rows twice.

**Cause.** Not established for the first two forms, whose records `WriteIdScope.matchRecords` does not reach. For the view, an old record has no digest of the definitions.

**Test.** `tests/write_ids/test_retries_across_upgrade.py`.
