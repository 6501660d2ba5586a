# CRASH-8: the epochs that were retained for subscribers ended the coordinator

**Found by** an independent tester of the core. With 24 views on 1,024 partitions, a coordinator of 128 MB exited after 34 idle seconds.

**Cause.** Each of a view's retained epochs had an offset range per partition.

**Fix.** Subscribers need only checkpoints, so the history omits the offsets, also when it loads an older snapshot. Successive epochs share unchanged checkpoints and owners.

**What remains.** No budget counts the history. It still has one checkpoint per task and changed epoch, for 120 s and up to 10,000 epochs of each view that has had a subscriber.

**Cost.** None.

**Test.** `reproductions/recovery/subscription_history_ends_coordinator.py`. The simulation's subscriber now takes a past epoch's offsets from the observed commit.
