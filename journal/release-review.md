# Review before the first release

## Scope

The changes from commit 92c63dd to 078fbf1 were read for wrong results, lost writes, reads that go
backwards, stale terms, access control and unbounded growth. Suspicions were then run on small local
clusters against PostgreSQL 15. All figures are from single runs on shared cores. The coordinator's
membership and placement code and the benchmark were not read, and no Kafka broker or cluster with
several log groups was run.

## Defects

| Defect | Evidence | Fix |
|---|---|---|
| Each cached plan kept its catalog version reachable, so a frontend could retain 8,192 catalogs | 1,000 DDL statements beside 100 views added 338 MiB of live heap | A plan for a newer catalog discards the others, and catalog versions share view plans: 1 MiB |
| Both caches bounded a plan by its statement's length, which a plain view escapes | 300 short reads of a view with a list of 5,000 values added 65 MiB | The expanded length counts in both: 8 MiB |
| A table that a materialized view names, but does not scan, could be dropped. A restore binds that text again | An unused `WITH` query; PostgreSQL refuses the drop | A view records every relation that it names |
| One plain view could fail a whole restore: a cast to `regclass` of a dropped table, and likewise `current_setting` of a custom setting | `relation "e" does not exist` | A restore binds both as NULL, because it needs only their types |
| The differential check on a cluster never recognized a suspended view | Three false wrong answers in 700 queries | It compares with `SUSPENDED` |

## What held

| Area | Check | Result |
|---|---|---|
| Standbys, rollback, rebuild | 18 views of joins, windows, top-N and expiry under writes, with a standby threshold of 0. 66 faults: kills of one or two workers, freezes, resets, changes of parallelism, and 6 losses of every worker's disk | 1,188 results equal. None of 77,552 reads of a row count failed, went backwards or saw part of a statement |
| The same, with generated SQL | `TERMFLOW_JAVA_OPTIONS=-Dtermflow.standby.mib=0 bin/termflow-differential 910000 70 --cluster` | 6,913 results and 1,421 resets, no wrong answer. Three views failed on a division by zero where PostgreSQL's compared result did not. In the one examined, PostgreSQL fails between two of the statements too |
| Leases, result cache, whole tasks, top-N reads | 15,000 reads of 14 shapes over 60 rounds of changes, 8,329 of them cached results | All equal. `current_user` and `now()` in a plain view were never stale, and `NOLOGIN` applied to the next read |
| Pipelined `INSERT`s | 500 random pipelines over three tables, with errors, reads and flushes | Responses and stored rows matched a model |
| `COPY` by column | 260 random inputs of 795,714 rows, 77 of them invalid | The same rows or the same line. Three invalid values had another code of class 22 |
| Filtered `DISTINCT` counts, `round(avg)`, buffered aggregates, text kernels, append-only joins | 27 queries on both kinds of table, with boundary values | All equal |
| Spreadsheet and Windows forms of a CSV file | 73 variants of one file | All but three behave as in PostgreSQL. Numeric `NaN` and month-first timestamps are refused with their cause, and mixed LF and CRLF are accepted |

Two suspicions were wrong. A rebuild that reads a lagging log follower could end before the committed
offsets, but the commit refuses such an epoch. A longer list of log servers would move partitions to an
empty group, but the coordinator refuses that list.

## Growth

24 freight views ran for 30 minutes at 30,000 events/s and 500 reads/s, with 3 coordinators and 3 log
servers. This does not replace a run at full load.

| Live heap, MiB | At 6 minutes | At 24 | At 29 |
|---|---|---|---|
| Log servers | 298 to 359 | 303 to 361 | 315 to 357 |
| Workers | 27 to 56 | 34 to 65 | 39 to 71 |
| Frontends | 11 to 15 | 13 to 18 | 14 to 20 |
| Coordinators | 19 to 20 | 53 to 62 | 61 to 71 |

Open files and threads were constant. Most of the workers' increase is the collector's filler objects,
and the rest follows their state. The frontends' increase is filler and cached statements. The coordinators
keep Raft entries until a whole segment of 16 MiB precedes the previous snapshot, which this run did not
reach; with a snapshot interval of 2 MiB, the retained entries fell from 5,454 to 2,148.

## Left as it is

- Each dropped relation leaves under 1 KiB in every node that used it, until a restart: a fence in a
  worker, the latest epoch in a frontend, and an empty store in a log server. The log also keeps one small
  directory per dropped partition that had rows.
- A standby that is over 31 s behind can need chunks that were deleted. From the code, its promotion
  then fails and the next term avoids that worker, which costs time only. This was not reproduced.
- Damage to the length of an entry in Ratis's open segment can look like a torn write, and is truncated.
