# Narrow or wide placement

## Problem

A view on few workers is rarely hit by a failure. A view on many spreads its load and restores in
parallel. Two settings of the coordinator select between them: `termflow.default.parallelism`, and
`termflow.placement`, which spreads a view's tasks over hosts or packs them on one.

## Measurements

19 freight views, 24 workers on 6 hosts, 40,000 events/s, one run of 60 s each, with no wrong answer.
The 14 cores were shared with other jobs at a load average of 56 to 90 that varied between the runs.
The counts are exact and the CPU times usable, but the staleness is only a rough indication.

| Parallelism, placement | Views per worker, mean and maximum | Views per host, mean and maximum | Busiest worker's CPU over the mean | Worker cores | Worst staleness, by kill |
|---|---|---|---|---|---|
| 2, spread | 1.6, 3 | 6.3, 9 | 1.31 | 0.85 | 2.8, 2.0, 0.7, 0.5, 0.8 s |
| 2, pack | 1.6, 2 | 3.2, 4 | 1.31 | 0.90 | 1.1, 0.9, 0.9, 0.8, 0.9 s |
| 4, spread | 3.2, 4 | 12.7, 14 | 1.17 | 0.98 | 3.8, 3.3, 3.2, 2.5 s |
| 8, spread | 6.3, 9 | 19, 19 | 1.36 | 1.30 | 17.5, 10.3, 2.3 s |

Width multiplied the views that one failure resets, cost 15% and 53% more CPU time, and did not
reliably improve the balance. With a few MiB of state per view, there was no restore to speed up.

## Choice

The default stays 2, spread, and only a view that needs more tasks gets them. Packing halves the views
that a host's failure resets. It is off because such a view loses all of its tasks and their state in
memory at once, and its partner task no longer counts as a checkpoint copy in another domain. Recovery
from the loss of a whole host was not measured with it.

## Needless raises

A raise needs 15 s above a load limit, but the load was smoothed over 10 s. In the simulator, a burst
of 10 s therefore reset the view from 2 to 8 tasks after the burst had ended. The policy now uses the
smaller of that average and 1.5 times an average over 1.5 s (`onlyLastingLoadRaisesParallelism`).
Compilation after a start is covered by the minimum term age of 30 s only: a task that is still far
busier than the others by then is divided.
