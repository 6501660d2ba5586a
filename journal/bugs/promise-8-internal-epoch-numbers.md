# PROMISE-8: after a replacement, errors named internal epoch numbers

**Found by** the independent tester who checked client histories. `SUBSCRIBE ... FROM EPOCH 5000` failed with "epoch 4986 ... is not committed".

**Cause.** A successor counts its epochs from 1, and clients see an offset added. Messages omitted the offset.

**Fix.** Subscription errors, the warning of a suspended view, `last_error`, the causes of resets and the dashboard's open barrier use `ClusterState.getClientEpoch` or the same offset.
Errors of workers and of reads from them, which do not know the offset, no longer name a number.

**Cost.** None.

**Test.** `reproductions/history/errors_name_internal_epochs_after_replacement.py`.
