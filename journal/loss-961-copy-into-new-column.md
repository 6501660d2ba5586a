# LOSS-961: a DELETE commits without its copy in a new column of another table

**Found by** a tester. Open.

**Symptom.** After `ALTER TABLE orders ADD amount int; INSERT INTO orders TABLE inbox; DELETE FROM inbox`, an early commit that keeps the definitions staged, and an error,
`inbox` is empty and `orders` lacks the column. `4c728174` has it too.

**Cause**, read from the source. `listLateWrites` knows copies in new tables, and `movesValuesToNewColumn` those within one table. A predecessor that writes a staged column is neither.

**Fix.** A predecessor with an added column counts as unpublished, so the `DELETE` follows the definitions.

**Test.** `tests/transactions/test_indirect_copies.py`.
