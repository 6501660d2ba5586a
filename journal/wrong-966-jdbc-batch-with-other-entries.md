# WRONG-966: the retry of a pgJDBC batch with a definition stores rows twice

**Found by** a tester. Open.

**Symptom.** With pgJDBC 42.7.15, `executeBatch` of two definitions and 1,000 inserts with a write id, twice, stores 1,747 rows. So does a batch whose 256th entry is `FLUSH` (1,745 rows),
and any batch with `preferQueryMode=simple` (1,999 rows). With `CREATE TABLE IF NOT EXISTS`, the identical retry fails with `22023`. `4c728174` stores rows twice in all these cases.

**Cause**, read from the source. `commitBatchPart` ends the id if the part has definitions, and `endContinuation` if the next part starts with anything but a write. The later entries then run without an id.
In the simple mode, each entry is a query of its own.

**Test.** `tests/write_ids/test_divided_batches.py`.
