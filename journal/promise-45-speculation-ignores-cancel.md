# PROMISE-45: a script ignored a cancel request, and committed

An independent tester of transactions found it, as a regression of the check that precedes `FLUSH` (WRONG-6).

**Symptom.** A query of 30 pairs of `UPDATE` and `FLUSH` was canceled after 0.4 seconds, and succeeded several seconds later.

**Cause.** The start of each statement discards earlier cancel requests. The dry run that checks all writes does not notice one, and the first replayed statement discarded it.

**Fix.** A pending request fails the batch before each replayed statement, and before each statement of a simple query other than the first.
It also ends the wait for the dry run, which took 4 s after the cancellation of 150 such pairs on 30,000 rows.

**Cost.** The log still runs the dry run to its end, and the other writers of its table wait, as they do for the same updates without `FLUSH`.

**Tests.** In `reproductions/clients`: `speculation_ignores_cancel.py` and `speculation_delays_cancel.py`.
