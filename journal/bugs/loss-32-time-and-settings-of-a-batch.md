# LOSS-32: `now()` advanced within a query or pipeline

An independent tester of the clients found it.

**Symptom.** An upsert of `seen_at = now()`, followed in the same query by `DELETE ... WHERE seen_at < now()`, deleted the rows that it
had written. Also, `SET LOCAL` outlived a `COMMIT` without `BEGIN`, and `SET; BEGIN; ROLLBACK` kept the setting.

**Cause.** Only a block had a start time, and only a block's end was a boundary for settings.

**Fix.** The implicit transaction has the time and the settings' rollback point, and `BEGIN` inherits both.

**Tests.** In `reproductions/clients/`: `now_advances_in_batch.py` and `settings_ignore_boundaries_in_batch.py`.
