# LOSS-963: a retry repeats an early write on the table that its original has created again

**Found by** a tester. Open.

**Symptom.** The retry of `DELETE FROM prices; FLUSH; INSERT INTO history ...; DROP TABLE prices; CREATE TABLE prices ...` succeeds, and deletes the rows that `prices` has received since.
An `INSERT` in place of the `DELETE` is stored again. `4c728174` has it too.

**Cause**, read from the source. The record of the first write was dropped with its table, and a new table without writes gets none. The retry commits that write at `FLUSH`, and only then
finds the final record in `history`, which does not make it report the change.

**Fix.** A new table gets a record if it takes the name of a table that has one.

**Test.** `tests/write_ids/test_retries_with_early_definitions.py`.
