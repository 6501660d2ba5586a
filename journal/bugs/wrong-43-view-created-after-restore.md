# WRONG-43: a view created after a restore accepts an epoch of the source cluster

An independent tester of the fix of [WRONG-36](wrong-36-subscription-after-restore.md) found it.

**Symptom.** A view was created after the backup, and again in the restored cluster. `FROM EPOCH` with a number of the source cluster resumed on other rows.

**Cause.** Only the views of the backup started in the restore's random range of epochs.

**Fix.** `CREATE MATERIALIZED VIEW` takes the range of the existing views, or without any a random one.

**Failed attempts.** The coordinator took the range from a restored materialized view, so it had none after a backup without views.
A range per view broke a script that compared the epochs of two views.

**Tests.** In `reproductions/operations/`: `subscription_resumes_in_restored_cluster.py` and `recreated_view_accepts_source_epoch.py`.
