# Idle views commit without their workers

## Problem

An epoch without input cost as much as one with a few rows: a barrier, a fetch and an acknowledgement for each task, and a commit
record. The leader saturated at 7,500 such views.

## Options

| Option | Why not, or why |
|---|---|
| Rare epochs for idle views | `epoch_time` would fall behind, and the first write would wait for the long interval |
| Gaps in the workers' epoch numbers | Result versions, savepoints, standbys and channels all count epochs, and keep "the last four" |
| An offset for clients only | A subscription resumes from a client's number, which would need a history of the offsets |
| **Idle epochs are real commits, and workers do not count them** | Chosen. `CommittedEpoch.idleEpochCount` converts at the few places that send a number to a worker. Pins, subscriptions and cuts see ordinary epochs |
| A replicated set of idle views, with one counter for all | It saves a loop of about 0.25 µs per view, and every reader of a view's record would have to add the counter |

An idle epoch repeats the offsets, and has a later time only if the plan does not use `now()`. It is therefore exact whatever the log
holds, and no result depends on the poll, on its timeout or on a change of leader.

Operators do not report their next expiry, so a view with `now()` has a real epoch whenever the second changes: 1 instead of 3.3
per second. Views on views and their inputs are never idle.

The first version converted the number at each call site. A new one, which starts a move's standby at once, lacked that. The standby
then served one epoch's rows under another's number to a pinned reader, and ignored later announcements. `Deploy` and
`AdvanceStandby` now convert in their constructors, and reads in `ViewReader.createRequest`.

## What depended on barriers

| Mechanism | For an idle view |
|---|---|
| A worker takes the absence of barriers for a stall, and pings the other members | A barrier says that it may be the last |
| A task replaces lost copies, and verifies all every 5 minutes, after an epoch | The view is idle only while it has all copies. Its worker starts the verification on a timer |
| Tasks reach the log even if the leader does not | A view becomes idle only after a poll was answered in time. The first version tried again every 5 s, and so stalled for 0.9 s each time |
| A commit applies the error policy to the failing rows that the tasks report | A view with such rows is never idle, and any change of its definition ends the idleness. The first version listed the statements that do, and missed `RESET (on_error)` |
| A standby expires a minute after the last commit | The leader announces the epoch every 10 s |
| The overload estimate is the median latency of all views | It omits idle views. Their last latency would have stayed forever, and a majority of them would hide an overload |

## Measurements

Views of one task that each filter one customer of a table without writes; 4 workers and 3 coordinators on four shared cores.
Cores over 10 s, from 15 s after the last `CREATE`; one run each.

| Views | Commit | Coordinators | Workers | Log | In all |
|---|---|---|---|---|---|
| 300 | `83a3f3aa` | 0.45 | 0.13 | 0.04 | 0.62 |
| 300 | `d1249c89` | 0.16 | 0.02 | 0.01 | 0.19 |
| 3,000 | `83a3f3aa` | 0.83 | 0.60 | 0.17 | 1.60 |
| 3,000 | `d1249c89` | 0.14 | 0.02 | 0.01 | 0.17 |

30,000 views were not run: creating 2,700 took 40 to 80 s, with either commit. At 3,000, the idle epochs were a tenth of the leader's
samples. Most of the rest of its loop was scans of all views: for moves, warm-ups, holders, needed chunks and retention. One row in a
table still gives all of its views barriers for 5 s.
