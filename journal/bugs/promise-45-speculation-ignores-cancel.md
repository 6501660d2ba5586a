# PROMISE-45: a script with FLUSH ignores a cancel request during its check

An independent tester of transactions found it, as a regression of the check that precedes `FLUSH` (WRONG-6).

**Symptom.** A query of 30 pairs of `UPDATE` and `FLUSH` was canceled after 0.4 seconds, and succeeded several seconds later.

**Cause.** The start of each statement discards earlier cancel requests. The dry run that checks all writes does not notice one, and the first replayed statement discarded it.

**Partial fix.** A pending request fails the batch before each replayed statement, and before each statement of a simple query other than the first.

**Fix.** The cancellation of 150 such pairs on 30,000 rows still took 4 s, because the statement waited for its dry run. That wait now ends with a cancel request, a timeout or a disconnection.
The transaction's memory stays reserved until the log has answered, so repeated cancellations get `53200` instead of filling the heap.
The log leader still runs the abandoned dry run to its end.

**Failed attempt.** Ending the wait without keeping the reservation caused [CRASH-25](crash-25-canceled-dry-runs.md), and was undone.

**Tests.** In `reproductions/clients`: `speculation_ignores_cancel.py`, and `speculation_delays_cancel.py`.
