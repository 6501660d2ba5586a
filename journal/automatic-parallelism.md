# Automatic parallelism

## Problem

Every view starts with 2 tasks. At 2 million events/s, a few freight views that scan all GPS rows kept
each task busy for a third of the time. Their epochs took over 200 ms, and they were the stalest views
(p99 about 1 s), although they never lagged enough to be divided. Meanwhile a rule that divided tasks of
over 64 MiB reset views whose staleness was fine.

All figures are single runs at 2 million events/s.

## Attempts

| Rule | Result |
|---|---|
| Divide when a view lags for 30 s with tasks 70% busy, or a task exceeds 64 MiB | 200 workers, 150 views, 18 shared vCPUs: steady p99 0.88 s. On 400 workers, two `held_shipments` views were divided after two minutes and were 3.2 to 3.7 s stale meanwhile, which was the worst staleness of the run |
| Also divide when a task is 15% busy and five times busier than the average worker | Steady p99 0.48 s in the small cluster. The heaviest view went from 2 to 8 tasks, and 30 s later to 16, for no gain: its table has 4 partitions, so 4 tasks do all the reading, and exchanges cost the square of the task count |
| That rule stops at 8 tasks, and counts are doubled | No second raise |
| The size limit is 512 MiB | No freight view is divided for its size |
| A lagging view is divided from 30% busy, not 70% | On 32 workers and 18 saturated vCPUs, the heaviest view had fallen 200 s behind without a raise: its workers got half a core each |
| The 15% rule applies only in a view's first 600 epochs | On 400 workers, three views near that limit had been divided at arbitrary times, and one, which kept up, was 5.6 s stale through it. One raise fell into another view's fault. Now an established view resets only if it lags or outgrows its worker. The price: if its load arrives later, it keeps 2 tasks and longer epochs |
| And only up to 64 MiB of state | The division of `transit_time_all0`, whose join state had filled by then, had made it 7 s stale in one run and 18 s in another |

The comparison with the average worker has two purposes. On 32 workers every worker is busy, and more tasks
would only add fixed cost. And busy time is wall time, so contention raises it for all views at once,
which must not start resets.

The size limit existed to keep restores short. A standby now does that, while a division loads the whole
checkpoint on every new task: 1.5 to 2 s for 135 MiB under C1.

## Later

A raise then cost the view 1.5 to 4 s of staleness. [prepared-replacements.md](prepared-replacements.md)
removed that cost, and with it the last two rules.

## One task on dense workers

The release started a view with one task if its filter had the form `column = constant`. Removing that
rule, which was fitted to the reference views, gave every view two tasks again. On 111 untuned views and
8 workers, one task for all took 2.07 worker cores instead of 2.46, at the same staleness (single runs).

Now the plan plays no part. Once the average worker has 4 tasks, a new view starts with one, and it gets
the default two if that task stays 20% busy, because it then could not catch up at five times its input.
Starting with two and merging the light views was rejected: it would change the term of nearly every view
without a fault. 400 workers have 1.5 tasks each, so their views keep two.

Such a view has no channel, so `hold_channels` withholds its barriers instead.

## Under load

These rules failed on dense workers. [parallelism-under-load.md](parallelism-under-load.md) has their successors.
