# WRONG-43: a view created after a restore accepts an epoch of the source cluster

An independent tester of the fix of [WRONG-36](wrong-36-subscription-after-restore.md) found it.

**Symptom.** A view was created after the backup, and again in the restored cluster. `FROM EPOCH` with a number of the source cluster resumed on other rows.

**Cause.** Only the views of the backup started in the restore's random range of epochs.

**Fix, in part.** `FormerViewNames` starts every later view in that range too.

**Open.** The coordinator learns the range from a restored materialized view. If the backup has none, views start at 1, as in a new cluster.
A complete fix gives every cluster its own range.

**Tests.** In `reproductions/operations/`: `subscription_resumes_in_restored_cluster.py`, and the expected failure `recreated_view_accepts_source_epoch.py`.
