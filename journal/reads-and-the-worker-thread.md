# Reads must not starve a view

## Problem

One connection sent 500 top-100 reads with a `statement_timeout` of 10 ms to a view of 10 million rows. All were
canceled, but their scans kept running on the workers, each with the share of a task. Separately, any read of over
400 ms was also sent to a holder, which then loaded the whole checkpoint.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How does a cancellation reach the worker? | A frame that cancels a call, in `FramedConnection`. The call still completes, so a page that was already sent can close its cursor | A read id in each read message: four messages would need it, and every later request its own. A deadline in the request: it misses disconnects and hedges |
| What share do reads get? | A quarter of the time while another job is ready, by a debt that reads incur and other jobs repay | One job for all reads: a first slice that runs at once would be outside it, and without that slice every lookup waits behind heavy tasks. Half of the time: a worker at 70% would fall behind |
| Which read is next? | New reads first; started ones in turn, with at least every fourth slice | Lowest recent usage, as for tasks: with hundreds of scans every usage decays to 0, and a lookup waits a whole round |
| Reads of changes | Scheduled like tasks. A reader has one per commit, so they slow down with the view | The queue of reads: scans would then delay dependent views |
| When is a holder asked? | After an error, or an unanswered ping. The owner is pinged every 100 ms | A longer delay: some read is always longer |
| A load of a checkpoint without readers | It is paused, and evicted like a finished one | Discarding it: with a dead owner, a client whose timeout is shorter than the load would never succeed |

The rejected options were not built.

**A wrong first version** also gave background jobs three quarters of the time. A holder that was still loading a standby then needed over 2 s
for the checkpoint of a frozen owner, instead of 0.6 to 0.9 s, and `reads_fail_during_long_reset` failed. Background jobs keep their eighth.

## Measurements

One run each, on a busy 32-core machine, with 20,000 changes/s to the view.

| | `9ed61b1f` | With the change |
|---|---|---|
| Workers busy after the last canceled read | Over 90 s | 0.4 s |
| Worst staleness of the view | 80 s | 0.56 s |
| Spilled after the first lookups by an index | 717 MB | 0 |
