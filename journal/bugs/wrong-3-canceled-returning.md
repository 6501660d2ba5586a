# WRONG-3: a canceled INSERT ... RETURNING had stored its rows

An independent tester of the clients found it.

**Symptom.** `statement_timeout` or a cancel request fired while the log was slow. The statement reported `57014`,
and its rows were stored. `UPDATE` and `DELETE` with `RETURNING` took the same path.

**Cause.** The portal checked for cancellation while it sent the result, after the write had committed.

**Fix.** The result of a write is sent without that check. Any other failure to send the result of a committed
write is reported as `40003`. So is a canceled change of parallelism, which continues without its statement.

**Cost.** Sending the rows of `RETURNING` cannot be canceled.

**Test.** `reproductions/clients/canceled_insert_returning_commits.py`.
