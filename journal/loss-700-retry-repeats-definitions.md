# LOSS-700: a retry with a write id dropped or deleted rows

Testers of the core and of the clients found it.

**Symptom.** The retry of `DROP; CREATE; INSERT` removed the rows written since: outside a block always, and in a block whose first written table was a dropped scratch table.
The retry of a partly applied `INSERT ... SELECT; FLUSH; DELETE` deleted rows that it had not copied.

**Cause.** An id covered definitions only in a block, and only the first table stored it. Only drops were checked against skipped copies.

**Fix.** [Records of progress](write-id-records.md) on every written table. `BatchWriteIds` discards the definitions of a complete repeat, and refuses a partial retry that could destroy rows.

**Tests.** `tests/write_ids/test_retries_with_drops.py`, `test_random_retries.py`.
