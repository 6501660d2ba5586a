# HANG-15: UPDATE ... RETURNING starved under other writers

An independent tester of the log listed it as a lead.

**Symptom.** An `UPDATE ... RETURNING` of 500 rows did not finish in 5 s while four sessions updated some of those rows.

**Cause.** The statement repeated its dry run until no other write came between that and the commit.

**Fix.** After 8 conflicts, the log returns the rows of the write itself. It first evaluates the `RETURNING` expressions, so their error still changes nothing.

**Cost.** The log does not store those rows, so a lost response to such a write is `40003`. Blocks and batches still report `40001`, the latter after 200 attempts.

**Tests.** `reproductions/clients/returning_starves_under_writers.py`; `KeyedTableTest.failingReturningExpressionChangesNothing`.
