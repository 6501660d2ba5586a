# WRONG-36: a subscription resumed in a restored cluster

An independent tester of the fix of WRONG-16 listed it as a lead.

**Symptom.** A subscriber that reconnected with `FROM EPOCH` after a restore received changes to rows that it did not have.

**Cause.** Restored views counted their epochs from 1 again.

**Fix.** A cluster's new and restored views start at a random multiple of 10^10, between 10^15 and 8 * 10^15. A number stored in the backup would be
the same in two restores of it. Two clusters choose the same range with a probability of 1 in 700,000.

**Cost.** Views have large epoch numbers. Those of earlier releases keep theirs, so that their subscribers can resume.

**Tests.** In `reproductions/operations/`: `subscription_resumes_in_restored_cluster.py` and `subscription_resumes_in_recreated_cluster.py`.
