# CRASH-8: the epochs that were retained for subscribers ended the coordinator

**Found by** an independent tester of the core. With 24 views on 1,024 partitions, a coordinator of 128 MB exited after 34 idle seconds.

**Cause.** Each of a view's retained epochs had an offset range per partition.

**Fix.** Subscribers need only checkpoints, so the history omits the offsets, also when it loads an older snapshot. Successive epochs share unchanged checkpoints and owners.

The history still has one checkpoint per task and changed epoch. With 40 views and a loop of `FLUSH`, that coordinator had 50 MiB of live objects after 45 of the history's 120 s. `HistoryLimiter` now shortens the largest histories when their estimate exceeds an eighth of the leader's memory. It keeps 64 epochs of each view, and those that subscribers have renewed.

**Cost.** Under that limit, a subscriber that resumes from a removed epoch gets `55000`, and needs a new snapshot. A follower with less memory than the leader is not protected.

**Tests.** `subscription_history_ends_coordinator.py` and `flushed_history_exceeds_coordinator_memory.py` in `reproductions/recovery`. The simulation's subscriber now takes a past epoch's offsets from the observed commit.
