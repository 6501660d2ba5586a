# WRONG-36: a subscription resumed in a restored cluster

An independent tester of the fix of WRONG-16 listed it as a lead.

**Symptom.** A subscriber that reconnected with `FROM EPOCH` after a restore received changes to rows that it did not have.

**Cause.** Restored views counted their epochs from 1 again.

**Fix.** A restore starts its views at a random multiple of 10^10, between 10^15 and 8 * 10^15. A number stored in the backup would be
the same in two restores of it. Two restores choose the same range with a probability of 1 in 700,000.

**Cost.** Restored views have large epoch numbers. A view that is created by hand in a new cluster still starts at 1.

**Test.** `reproductions/operations/subscription_resumes_in_restored_cluster.py`.

**Expected failure.** `reproductions/operations/subscription_resumes_in_recreated_cluster.py`: a view that is created by hand in a new
cluster accepts an epoch of the previous cluster.
