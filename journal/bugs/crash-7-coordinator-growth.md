# CRASH-7: coordinators grew under load

An hour of the benchmark showed it: 37 MiB a minute, without an exit.

**Reproduction.** Three coordinators with heaps of 400 MB committed 800 epochs a second of 120 views for 11 minutes, with 1,700 creations,
drops and resets. Each process grew by about 20 MiB a minute, and stopped after 7 minutes at 350 to 385 MiB. Their live objects were
55 to 73 MiB after 3, 7 and 11 minutes. The frontend's were 22.0, 23.4 and 23.8 MiB.

**Cause.** No leak showed. Ratis caches the entries since the latest snapshot, so each is promoted before it becomes garbage. That cache
reached 50 MiB whatever the memory setting was. On a coordinator of 128 MB, it alone exceeded the third that no budget assigns. No exit was provoked.

**Fix.** A member takes a snapshot after a sixteenth of its memory in entries, and at most 64 MiB as before.

**Catalog changes.** Only the creation of a relation was admitted against the budget, and its first size was cached. 39 added columns with
defaults of 300 kB ended a coordinator of 128 MB. `CatalogMemory` now also admits schema changes, comments, the tables of a block, Kafka
sources and roles. It measures each changed relation again, and uses the budget of the smallest live coordinator. A change that adds
nothing is always admitted.

**Limits.** The catalog's memory is an estimate. A coordinator or log server exits deliberately if an allocation fails despite the budgets,
because a half-applied entry would make its replica differ from the others. No other input is known to cause that.

**Cost.** Members with under 1 GB take more snapshots. A full catalog refuses those changes with `53200`.

**Test.** `reproductions/guards/raft_cache_exceeds_coordinator_memory.py`: at most 19 MiB of live objects, against 62 MiB before.
`catalog_changes_end_coordinator.py` beside it shows the catalog changes.
