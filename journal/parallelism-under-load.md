# Raising parallelism and moving tasks under load

## Problem

With 300 untuned views, a raise took 7 to 39 s or never finished. Six of 24 workers had half of the slowest epochs
while a fifth of the machine was idle ([where-the-time-goes.md](where-the-time-goes.md)). The rules of
[automatic-parallelism.md](automatic-parallelism.md) had been fitted to 400 workers with 1.5 tasks each.

| Cause | Change |
|---|---|
| The standby of a rescale was a background job, with an eighth of a saturated worker. That worker is usually the one whose task is being divided | It is scheduled like a task. If the old tasks need over half of their workers, the new ones go elsewhere |
| A move advanced only with commits, and needed three or four. An overloaded view commits every 2 to 5 s | It starts from the committed epoch, and its standbys are polled every 100 ms |
| A standby that stayed three or more epochs behind was awaited forever | A move stops waiting for one that does not gain |
| Busy time is capped by a task's share of its worker. One view was 28% busy and never caught up, so it counted as neither saturated (30%) nor in need of more than two tasks | `DemandMeter` scales the busy time by arriving over consumed rows. That also tells falling behind from catching up, so 2 s of it suffice |
| A task was divided if it was five times busier than the average worker. With workers at 40%, no task can be | The limit is at most 30% |
| No raise while a tenth of the views lagged, and no move while four lagged elsewhere. Two overloaded workers thus blocked each other | Only a general overload, or an average worker of over 70%, blocks them |
| One change at a time, and only to a worker that stayed under 48% | Four at a time, to any worker that stays 10 points below the source. The move that lowers the sum of squared loads most goes first |

Moves cannot cycle while the measured loads hold, because each lowers that sum. Busy time is elapsed time, however,
and differs between hosts, so a view also moves at most once in 5 minutes.

## Measurements

Single runs against `b060f093`, with 4 workers on 4 vCPUs of a machine at a load average of 35 to 55. The changes were
not measured one at a time. Staleness is `staleness_ms`, which counts a backlog from the last epoch without one.

**`ALTER ... SET (parallelism)`** of 90 MiB of sums, with 400,000 updates per second. Staleness is 0.34 s without a change.

| The view's worker | Change | Before: duration, worst staleness | After |
|---|---|---|---|
| Has nothing else | 1 to 4 | 1.9 s, 0.63 s | 1.7 s, 0.49 s |
| | 4 to 1 | 1.7 s, 0.35 s | 2.0 s, 0.37 s |
| Also has a view that cannot keep up | 1 to 4 | 2.4 s, 0.40 s | 0.8 s, 0.36 s |
| | 4 to 1 | 13.6 s, 1.38 s | 2.0 s, 0.36 s |
| | 1 to 4 | 12.2 s, 1.17 s | 1.7 s, 0.39 s |
| | 4 to 1 | 33.8 s, 0.36 s | 4.4 s, 0.36 s |

**Two overloaded workers of four**, with 20 views of one task each. The load starts at second 0, on cold JVMs.

| Second | Before: busy % by worker | Worst staleness | After | Worst staleness |
|---|---|---|---|---|
| 20 | 69, 65, 15, 13 | 20 s | 68, 65, 6, 6 | 14 s |
| 30 | 77, 77, 12, 9 | 31 s | 42, 42, 34, 37 | 1.2 s |
| 70 | 94, 93, 9, 7 | 71 s | 46, 45, 33, 37 | 0.48 s |

Four views moved between seconds 20 and 30, and none later. With a quarter of that load, neither version moved any.

**A step in one view's input**, to about one worker's capacity.

| Version | New term after | Tasks | Worst staleness; afterwards |
|---|---|---|---|
| Before | 20.5 s | 2 | 1.5 s; 0.7 s |
| Urgent only when 2 s stale | 19.5 s | 4 | 2.5 s; 0.7 s |
| Urgent also when a commit takes over 300 ms (chosen), 6 workers | 7.7 s, of which 2.4 s were the move | 6 | 7.7 s; 0.7 s |

The second row showed that a view with long epochs stays 1.2 s stale, and so never counted as lagging. The last row's
staleness is worse. That view was already falling behind before the move, unlike in the other runs, and five cold JVMs
then compiled its code on the same four vCPUs; their first epoch took 2.2 s. These causes were not separated, so a gain in
staleness from the earlier raise is not shown.

## A burst after the move

Once the sweep was paced by estimated bytes, `PlannedMoveTest` found a view 0.9 s stale in the second epoch after a drain.
The restored task wrote 5.7 MB in that epoch, beside deltas of 50 bytes. Samples of row sizes decayed against the table's row
count, which is not known during a load, so only the last small rows counted: 16 MB of state were estimated at 8 KB. They now
decay only after the load. Limiting an epoch's sweep was tried first, and changed nothing, because the limit used the same estimate.

## Wrong guesses

- Runs of `operations` on these vCPUs were meant to be the test. Compilation saturated them for the first 30 s, which is a
  general overload, and so they measured little else. Raises in them took 5, 10 and 14 s.
- The first test view joined `generate_series(1, 20)`. At parallelism 4, task 0 had 145 MiB and the others none: a join without
  keys runs on one task, with everything above it. A raise cannot help such a view.
- With one writer, all rows are in one partition, and one task does all work below the first exchange. A raise from 1 to 4
  then only added the exchange.

## Not done

- Measuring CPU time instead of elapsed time would allow raises during a general overload. They would not help there,
  and elapsed time is the better measure of whether a worker's thread has room.
- A worker's load omits its standbys, checkpoint copies and reads.
- At most as many tasks read a table as it has partitions, 4 by default.
- Nothing here was run with 24 workers at the full rate.
