# WRONG-47: a repeated write reported the row count of its whole batch

An independent tester suspected it, and a developer reproduced it.

**Symptom.** After `SET termflow.write_id ...; INSERT ...; INSERT ...`, a repeat of only the first `INSERT` reported the rows of both.

**Cause.** The statements share one write, and the log answered a single statement with that write's total.

**Fix.** It answers with the stored outcome of the first statement, to which the id belongs.

**Test.** `TransactionTest.repeatOfTheFirstWriteReportsOnlyItsRowCount`.
