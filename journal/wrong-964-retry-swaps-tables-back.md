# WRONG-964: a retry publishes its renames before it reads the write id

**Found by** a tester. Open.

**Symptom.** The retry of a swap of two tables, `FLUSH` and an `INSERT ... SELECT` with a write id succeeds, and swaps the tables back. `4c728174` has it too.

**Cause**, read from the source. A batch is known as a retry only at its first write. The check before `FLUSH` ends at a query or a write that has one, so the renames are published first.

**Test.** `tests/write_ids/test_retries_with_early_definitions.py`.
