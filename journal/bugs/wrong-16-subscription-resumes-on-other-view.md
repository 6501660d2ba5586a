# WRONG-16: a subscription resumed on another view that had taken the name

**Found by** an independent tester of the clients. After two views swapped by `RENAME`, `SUBSCRIBE ... FROM EPOCH` applied the changes of one to the
rows of the other. A drop and a `CREATE` did the same.

**Cause.** A subscriber resumes with a name and a number, and the numbers of different views overlap.

**Fix.** `FormerViewNames`, in the replicated state, remembers the names of renamed views and of dropped views that had a subscriber. Another view that
takes one continues above an unused multiple of 10^10, and a lower `FROM EPOCH` gets `55000`. A rename to an unused name, or back, keeps the numbers.
Older log entries do not do this when they are replayed, because later entries expect their catalog versions.

**Not chosen.** Continuing just above the old view's last epoch fails, because a renamed view keeps committing for its connected subscribers. A token
in `FROM EPOCH` would break every existing subscriber.

**Cost.** Such a view's epoch numbers exceed 32 bits. The state has up to 10,000 names; an older one is forgotten.

**Tests.** `reproductions/clients/subscription_resumes_on_other_view.py`; `SchemaChangeTest.subscriptionDoesNotResumeOnARecreatedView`.
