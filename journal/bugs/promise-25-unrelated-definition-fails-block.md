# PROMISE-25: an unrelated definition failed a block's ALTER TABLE

An independent tester of recovery found it.

**Symptom.** `COMMIT` gave `40001` if another session had created any table since the block's `ALTER TABLE`.

**Cause.** A schema change requires the catalog version of its binding, and a deferred statement was not bound again.

**Fix.** `COMMIT` binds it again, provided that its relation still has the same name and columns.

**Test.** `TransactionTest.deferredAlterConflictsOnlyWithRelatedDefinitions`.

**Regression.** An independent tester of the fix showed that the second binding used the time zone and `now()` at `COMMIT`. It now has the statement's
settings and time, and must yield the same columns: `deferred_alter_uses_later_time_zone.py` and `deferred_alter_uses_later_now.py` in `reproductions/clients/`.
