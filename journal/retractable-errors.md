# Retractable errors

## Problem

An exception in an operator ended the task and suspended the view. The correction came later in the
same log, so nothing read it: `RESET` replayed the zero divisor and failed again, and so did a new
view, on a row version that had been overwritten before it existed.

## Options

None of the rejected options was built, so there are no figures for them.

| Option | Why not |
|---|---|
| Retry the epoch with more input, after consolidating it | The epoch grows as long as the row exists, it holds retention back, and it cannot skip a row |
| An error value in every column | Every kernel and table would test for it |
| A stream of errors through an exchange to task 0 | Nearly every plan can fail, since `t + INTERVAL` can overflow. Each epoch of each view would pay for another barrier between all pairs of tasks |
| A weighted table of failing rows per task, summed at the commit | Chosen |

## Choice

A batch runs as before. Only after an exception does bisection find the failing rows. They are treated
as absent and recorded with their weights; a retraction fails in the same way and cancels them.
The coordinator commits every epoch, and serves the last one whose weights sum to 0. Since operators
always omit failing rows, `on_error = 'skip'` is only a flag in the coordinator, and needs no reset.

Four cases needed more:

- A row under a time window is never retracted before the operator that expires it. The expiry is
  derived downwards through the plan, and stored with the failure. Stored plans need no change.
- A semi-join does not probe for a retracted left row. Failing pairs are counted in the upper half of
  the row's match counter, so only rows that have one are probed.
- A result that is computed from an aggregate's table at each read has no output to filter. A marker,
  stored with the result's chunks and copied to all tasks on a change of parallelism, turns on the
  check of old images and of reads. It is never cleared, because older epochs can still be read.
- After a change of parallelism, an insertion and its retraction can be on different tasks. Reports
  list negative rows first, so that the coordinator never names a row that is gone.

A wrong guess: filters on the log server needed no change. Those that can fail are already only
prefilters, which pass the batch.

## Multiplicities and sums before a join

A join multiplies weights. The product was checked, which ended the task, and later sums of weights
were not, so `count(*)` could wrap.

| Option | Why not |
|---|---|
| Omit a pair whose product exceeds 64 bits | Sums of pairs overflow first, and the omission would be a retraction in an append-only stream |
| Wrap, and record each carry as a failing row | Every operator that adds weights needs it, and expiry drops a row without its carries |
| Limit the sum of a join's output weights per task (`MultiplicityLimiter`) | Chosen |

Only pairs of more than 2^32 copies are stored and counted, so ordinary joins pay one comparison per
pair. Not covered: `generate_series` over such pairs multiplies the sum again, and an increase of
parallelism does not withdraw copies that exceed the new share.

`AdditiveJoin` treats a group whose sum overflows as the aggregate does: it retracts the group and
records it. The difference of two valid sums could also wrap; such groups are now replaced whole.
`JoinOverflowTest` covers both.

## Checks

`FailingRowsTest` compares 26 views with independent queries over 150 epochs, with rollbacks, standbys
and changes of parallelism. In the simulation, a model confirms each commit at which a view starts or
stops failing. The cost on error-free input was not measured; it is one `try` per batch.
