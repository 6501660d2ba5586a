# CRASH-8: the epochs that were retained for subscribers ended the coordinator

**Found by** an independent tester of the core. With 24 views on 1,024 partitions, a coordinator of 128 MB exited after 34 idle seconds.

**Cause.** Each of a view's retained epochs had an offset range per partition.

**Fix.** Subscribers need only checkpoints, so the history omits the offsets, also when it loads an older snapshot. Successive epochs share unchanged checkpoints and owners.

The history still has one checkpoint per task and changed epoch. With 40 views and a loop of `FLUSH`, that coordinator had 50 MiB of live objects after 45 of the history's 120 s. `EpochHistory` now compresses all but the oldest and the latest epochs in blocks of 48. A block lists its chunks and holders, so only a lagging subscriber and the expiry decompress it. In `EpochHistoryTest`, an epoch of three tasks takes an estimated 25 bytes.

**Failed attempt.** Shortening the uncompressed histories to an eighth of the leader's memory broke the promised 120 s: after 400 epochs of 40 views, `FROM EPOCH` got `55000`.

**Limit.** `HistoryLimiter` remains as the guard of a coordinator's heap. It counts the compressed blocks against an eighth of the smallest live coordinator's memory, so it also protects a follower; no test reaches that case. At 25 bytes an epoch, 128 MB suffice for over 5,000 commits a second of subscribed views.

**Cost.** Each coordinator compresses and decompresses each epoch of a subscribed view once; this was not measured.

**Tests.** `EpochHistoryTest`; `frequent_epochs_shorten_history.py`, `subscription_history_ends_coordinator.py` and `flushed_history_exceeds_coordinator_memory.py` in `reproductions/recovery`. The simulation's subscriber now takes a past epoch's offsets from the observed commit.
