# HANG-561: joins of three tasks could deadlock on credit

**Found by** an independent tester who read the code of the [byte credits](../byte-credits.md). Only `JoinCreditTest` shows it, in one of its first 40 seeds.
On real processes, 30 joins with rows of 3 MB on three workers of 256 MB did not deadlock.

**Cause.** The argument against deadlocks was that the holder of an overdraft waits only for later stages. But a holder also waits for a peer to begin its epoch,
and that peer can still need credit for any exchange that feeds no other. With a join at the end of two views, each view's task in the next epoch
kept the first exchange's overdraft while its second exchange waited for a peer, which needed that overdraft on the other worker.
The pool had to be exhausted on both. The tasks reported progress, so no reset would have ended it. `model/credits.pml` has no plan with two such exchanges.

**Fix.** Exchanges that feed no other are *final*. They share a stage after all other exchanges, and their credit returns although another exchange is blocked.

**Not chosen.** Ending an epoch only when the task's own batches are sent does not help: the peer can wait for the batch of a third task, or for its own.

**Tests.** `JoinCreditTest` and `TaskProgramTest`.
