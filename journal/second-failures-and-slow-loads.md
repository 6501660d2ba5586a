# Second failures, slow loads and small first epochs

## Problem

On `untuned` at 2 million events/s, a kill cost 1.75 to 2.1 s, and the kill of the worker with most state 3 to 14 s
([untuned-views-at-full-load.md](untuned-views-at-full-load.md)). `operations` had 18 resets without a fault, and overloaded runs up to 173,000 failed reads.

## Method

Runs of 24 workers on 32 vCPUs had four kills, 12 to 14 s apart, and logged collections. For each kill, the stalest views of the report were joined
with their tasks' recovery lines. Most runs lost 150 s or more of vCPU time to their host, and show causes but no gains. Load times are thread CPU time
of one of two tasks after 90 s of input, in process, on a machine with a load average of over 100.

## The 11 to 14 s

One quiet run, with standbys from 4 MiB, had kills of 0.69, 10.41, 1.21 and 1.25 s. The second loaded 363 MiB of `delivery_temperature_rhineland` from its checkpoint,
in 9.0 s, although a task of that size should have a standby. Two causes met.

- **Both standbys of a view were on one worker.** Promoting one ended the other, because a worker runs one task of a view. The next worker then loaded both, in the
  background. The first worker now had the most state, and so was the next to be killed. This sequence is inferred from the code; the logs of that run were not kept.
- **An ordered index took 16 ms per MiB to restore,** against 4 to 9 for other state. Rows were linked by expiry second, but within a second in descending id order, so nearly every
  row of a busy key needed a search of the treap.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| Restored rows are sorted by the first sort column (`RestoredRowQueue`) | Load of `delivery_temperature_rhineland`, 185 MiB | 3,830 ms | 1,700 ms |
| | Load of `stage_duration_rhineland`, 94 MiB in very small groups | 580 ms | **680 ms** |
| Standbys of one view share a worker only up to 128 MiB | Mode of the task of 335 to 363 MiB at the second kill, in two runs with the previous change | Checkpoint, 9.0 s | Standby, 0.39 and 0.66 s |
| A standby is promoted on a host that has another task of the view | Found by reading the placer; `CapacityTest` | | |
| The size for a standby is the state plus three times the chain | Not timed by itself | | |
| A term's first epoch covers a short outage of a steady input (`SteadyRowRate`) | Not timed by itself | | |
| `MaxTenuringThreshold=1` for young generations of 256 MiB or more | CPU time of young collections; 14 views, 4 workers, 500,000 events/s, one pair | 4.7 s | 2.8 s |

- **The weight of the chain.** Sliding aggregates with 4 to 12 MiB of state loaded for 0.4 to 0.6 s on busy workers. In process, a load takes 4 to 9 ms per MiB of state,
  and those with 9 have a chain as large as their state. Standbys from 4 MiB took 12.9 worker cores against 11.7, in runs with different interference. The weight selects the
  packed states, and leaves fewer standbys to the reference views, which load in 1 to 2 ms per MiB. The cost on 400 workers was not measured.
- **The first epochs.** Since [HANG-32](bugs/hang-32-row-limit-of-cheap-rows.md), each term began with two epochs of 1,024 rows. The limit of the third came from a busy time that
  included the restore. Even a promotion of 3 ms caught up only after three or four epochs. The inherited limit is the lowest rate of three seconds without a backlog, and expires 5 s
  after the last commit. A burst therefore raises nothing, and `ALTER ... RESET` still ends a stalled epoch.

## Result

Two runs of `4aa772ab`, which also has other work on the CPU time, with 24 workers, 2 million events/s and four kills in 120 s. The longer windows were not full, and no older
commit ran in between. No read failed, and none of 120 checked answers was wrong.

| vCPUs waited | Steady p99 | Worst staleness by kill | Longest reset of each kill's three stalest views | Engine cores |
|---|---|---|---|---|
| 33 s | 0.44 s | 0.77, 0.67, 0.62, 0.65 s | 0.29 s | 18.7 |
| 194 s | 2.79 s | 1.31, **2.37**, **4.50**, 1.11 s | 0.71 s | 18.8 |

The first run misses the target of 0.6 s narrowly; its second kill promoted the task of 359 MiB in 2 ms. In the second, writes had a p99 of 1.9 s, and unaffected views were
3.7 and 7.8 s stale during the two slow kills.

## Rejected

| Option | Reason |
|---|---|
| G1 with a pause target of 30 ms | One run each: 78 s of pauses on 24 workers after the first minute, against 26 s with the serial collector and early tenuring; 62 GB against 39 GB |
| Standbys by measured load time | A task would need a standby to learn whether it needs one, and cold code would decide the result |
| A second standby for large tasks | A standby costs about half of its task. Not built |

## Resets without a fault

In two runs of `operations`, all 15 and 17 were planned moves: raises of the parallelism, and moves off overloaded workers. No failure detector fired. The second run logged their times, and
all began after the input had ended. The general overload had suppressed them until then, and the benchmark counted terms until it had read the last epochs. The report now lists each cause
with the part of the run.

Five tasks of those moves were not prepared, because their worker had refused or dropped the standby.

## Failed reads

The generator counts a read as failed if it is still unsent 10 s after the end. Three overloaded runs had 32,000 to 77,000 failed reads and no error from a server. In `operations`, reads of
two large views took two thirds of the time that the 128 connections waited: 9 s each for `consignment_tracking`, and 0.1 s for `overdue_call_list_rhineland`. The report now names unsent reads.

That run also had 52 real failures, all `40001` on `consignment_tracking`, whose holders no longer had the chunks of the pinned epoch. The likely cause is a load of its 1.6 GB that outlasted the
30 s of the pin, after an unprepared rescale. That was not reproduced, and is not fixed.

## What remains

- Full collections of the serial collector pause a worker for 0.2 to 0.7 s.
- A standby gets an eighth of a saturated worker, so it can be several epochs behind at its promotion.
- A large task has no standby for a few seconds after its promotion.
