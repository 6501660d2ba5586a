# Ten thousand views: work that follows change

## Problem

[Idle views](idle-views.md) were cheap, but three costs still grew faster than the work: each definition visited the whole catalog,
the leader visited every view each second, and one row in a table gave all of its views barriers for 5 s.

## Measurements

Views of the form `SELECT vehicle_id, count(*), sum(amount) FROM events WHERE customer_id = N GROUP BY 1`, created on 16 connections.
3 coordinators, 4 workers, a log server and a frontend on four cores of a saturated machine, at low priority, with data in memory. Each
figure is one run, so only CPU time is given, and differences under a fifth are noise. The first 1,000 views mostly measure compilation.
"Before" is `21e81477`. About one view in a hundred was compared with the table.

| CPU time per definition, ms | Coordinators | Frontend | Workers and log |
|---|---|---|---|
| Views 1,000 to 3,000, before (two runs) | 24.5, 26.0 | 8.6, 7.8 | 7.7, 7.6 |
| The same, with only the changes to definitions | 8.8 | 6.1 | 6.8 |
| The same, with all changes (two runs) | 7.2, 7.9 | 6.2, 6.3 | 5.4, 6.4 |
| Views 3,000 to 5,350, before; stopped after 100 s | 54.0 | 11.4 | 10.1 |
| Views 3,000 to 10,000, with all changes; 55 s | 7.2 | 4.0 | 6.6 |

| Cores in all (the leader's loop) | 1,000 views | 3,000 | 5,350 | 10,000 |
|---|---|---|---|---|
| No writes, before | 0.20 (0.04) | 0.17 (0.06) | 0.30 (0.13) | |
| No writes, after | 0.18 (0.03) | 0.18 (0.04) | | 0.27 (0.08) |
| 10 rows/s, each for another customer, before | 1.10 (0.16) | 1.91 (0.38) | | |
| The same, after | 0.76 (0.06) | 0.54 (0.07) | | 0.57 (0.11) |

The worst `staleness_ms` of the 10,000 views was 292 with writes; that of 3,000 was 594 before. The paging of `GetNeededChunks` came later.

## Definitions

| Share of the leader's samples before | Cause | Now |
|---|---|---|
| 29% | `CutPlanner` rebuilt its graph | It adds and removes single views |
| 18% | `FormerViewNames` and the name lookup scanned the catalog, on every replica | `RelationTable` has indexes, and reports each changed relation to listeners |
| 10%, and 53% of the frontend's | Each download had all plans | `CatalogJournal` sends what follows a cursor, and the frontend applies it to persistent maps |
| 9% | Each placement summed all loads, and checked all holders | `WorkerLoads` keeps the sums; holders are checked when the workers change |
| 17% | Freshness, catalog memory and idle definitions were computed for all views | Only for the changed ones |

A delta is keyed by a random id of the leader, and not by the catalog's version: after a restore, two histories can share a version.
The price is one whole download per frontend and leader.

## Periodic checks

Moves, warm-ups and repairs were about half of the idle leader's samples. A timer per view and check would have changed each policy. Instead,
an idle view without load is *dormant*: the checks omit it, and use its share of a few totals. They list all views only during a drain,
a rebalance, an overload, or while a worker is degraded.

The first version let one dormant view represent the others for retention. That became unsafe once idle epochs advance offsets, because
views commit in different records. Retention now visits every view, and skips those that share an already visited list of offsets.

## A view per customer

| Option | Why not, or why |
|---|---|
| Batch barriers, acknowledgements and commits per node | Still one fetch, epoch and checkpoint per view and interval. Not built; it would help views that do have input |
| Stay idle with the old offsets | Exact, and local to the leader. But clients compare a write's offset with the epoch's, and retention would stop |
| An index of filters in the log | The log would need each view's registration, again after every change of replica. Not built |
| **The leader reads the key columns, and idle epochs advance the offsets** | Chosen. It needs only ordinary fetches, and the index lives and ends with the idle views |

Results now depend on the index, which they did not on the poll. A view is watched from the end of a poll, and becomes idle only after an
epoch on its tasks has reached those offsets. Its next barrier carries the skipped offsets, from the moment that an idle epoch is proposed:
with the committed ones alone, a barrier could overtake that record, and its epoch end before it.

## A collapse that did not end

In one run, starved coordinators changed their leader repeatedly at 4,400 views. All views got barriers, commits took seconds, and no view became
idle again, at a staleness of 11 s. Reading the code gave two causes. A view whose commits outlast its interval always has an open epoch;
it now starts none while its possibly last one is open. And the barriers delay the poll beyond its timeout, which now grows by the commit time.
The first has a regression test. The second has none, and the collapse was not repeated on real processes.

## Wrong guesses

- Drawing the journal's id at the leader's start shifted the simulation's random numbers, and failed
  `CapacityTest.returnedWorkerGetsOnlyViewsThatAFailureDisplaced`. It passes with a later draw, so that test depends on its seed.
- Creation slowed at 6,000 views on four workers of 1.5 GB, but not through the coordinator. A task reserves 512 KiB and uses about 420 KiB of
  work arrays. Once those fill the buffer pool, `BufferPool.spillPage` scans every space at every step: 91% of a worker's samples.

## An independent test

52 views with 26 forms of filter were compared with a model at their reported offsets, in about 8,900 reads, during definitions, retention, and kills and pauses of every role.
None was wrong. The test found [one crash](bugs/crash-580-large-values-in-idle-filters.md).

Views of the form `SELECT count(*), sum(amount) FROM events WHERE customer_id = N` were then created on 32 connections. 3 coordinators, 2 workers, a log server and a frontend
shared four cores of a busy machine. Each row is from one run, which stopped when the nodes had 12.5 GB of resident memory.

| Views | Seconds to create all | CPU seconds | Cores without input | Reads/s on one connection |
|---|---|---|---|---|
| 300 | 5 | 21 | 0.21 | 1,010 |
| 10,000 | 42 | 145 | | |
| 20,735 | 93 | 280 | 0.44 | 934 |

The workers' heap limit was 17 GB. With 4.5 GB, their buffer pools filled: 10,000 views took 310 s and 584 CPU seconds, and some were reset for lack of progress.

With 10,000 views, `FLUSH` took 5.1 s. After a kill of the leader, the worst `staleness_ms` was between 4,700 and 6,700 for about 25 s, until the views were idle again.
Reads succeeded, and no view was reset.

## Unfinished or untested

- 30,000 views were not reached: their tasks need 15 GB of buffer pools. Work arrays that grow on demand (`KeyBatch` first) would lower that. Nothing refuses
  a view whose work arrays no longer fit.
- Read rates and latencies beside many views, separate machines, and key columns at high row rates were not measured. The limits of 500 and 100,000 lookups are estimates.
- A new leader gives all views barriers for 5 s, and so does `FLUSH`. Views with input still cost one barrier, fetch and acknowledgement each.
- Still linear in the catalog: definitions in a transaction block, creating a table (in the tables), dropping a view while a change log exists,
  creating a dependent (in the dependents of its inputs), snapshots, and the workers' requests for needed chunks every 4 s.
- `IN` lists and ranges are not indexed. The simulation's selective views have no dependents and no freshness option.
- 1,400 simulation seeds passed, 400 of them with selective views, on a build that compared `WorkerLoads`, the unplaced views and the dormant views
  with full scans. That preceded the index of the waiters and the paging of needed chunks; 80 seeds were repeated after them.
- Of the end-to-end tests, only `test_selective_views.py` (twice) and 60 of `tests/transactions` and `tests/flush` ran. The other tests of `tests/freshness`,
  those of upgrades, sinks, sources and privileges, the frontend's unit tests, the other scenario tests of the simulation, and mypy did not.
