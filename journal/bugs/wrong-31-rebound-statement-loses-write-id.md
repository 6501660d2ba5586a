# WRONG-31: a statement that was bound again lost its write id

**Found by** an independent tester of the fix of [WRONG-18](wrong-18-defective-plan-serves-rows.md), which caused it. An `INSERT ... SELECT` that waited for the
repair of its view stored its rows again, although it repeated an applied id. No release has this bug.

**Cause.** `WriteExecutor` takes the id when it starts, and the second run of the statement found none.

**Fix.** `Session.bindAndDispatch` restores the id before it binds again.

**Cost.** None.

**Tests.** In `reproductions/clients/`: `rebound_insert_loses_write_id.py` and `statements_during_replacements.py`.
