# LOSS-702: a DELETE committed before the copy of its rows

A tester of the clients found it.

**Symptom.** With the archive's log group down, `INSERT INTO archive SELECT ... FROM inbox; DELETE FROM inbox; INSERT INTO archive ...` left the rows in neither table.
A copy into a new table or column had the same mistake without any fault: an error after an early commit discarded the copy, and kept the deletion.

**Cause.** Tables committed in the order of their latest statements, and always before the definitions.

**Fix.** `CommitOrder` commits a table before the later changes of those that it has read. A statement that would close a cycle commits the earlier ones first.
Changes whose copy is in a new table or column follow the publication, and precede its drops.

**Cost.** Such a change fails with `25001` if a size limit, `SHOW termflow.last_write` or a second write id would commit it before the definitions.

**Tests.** `tests/transactions/test_commit_order.py`, `BatchFaultTest`.
