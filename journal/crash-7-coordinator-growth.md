# CRASH-7: coordinators grew under load

An hour of the benchmark showed it: 37 MiB a minute, without an exit.

**Reproduction.** Three coordinators with heaps of 400 MB committed 800 epochs a second of 120 views for 11 minutes, with 1,700 creations,
drops and resets. Each process grew by about 20 MiB a minute, and stopped after 7 minutes at 350 to 385 MiB. Their live objects were
55 to 73 MiB after 3, 7 and 11 minutes. The frontend's were 22.0, 23.4 and 23.8 MiB.

**Cause.** No leak showed. Ratis caches the entries since the latest snapshot, so each is promoted before it becomes garbage. That cache
reached 50 MiB whatever the memory setting was. On a coordinator of 128 MB, it alone exceeded the third that no budget assigns. No exit was provoked.

**Fix.** A member takes a snapshot after a sixteenth of its memory in entries, and at most 64 MiB as before.

**Limits.** A failed allocation still ends a coordinator or log server, and the catalog's memory is still an estimate.

**Cost.** Members with under 1 GB take more snapshots.

**Test.** `reproductions/guards/raft_cache_exceeds_coordinator_memory.py`: at most 19 MiB of live objects, against 62 MiB before.
