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

## Checks

`FailingRowsTest` compares 26 views with independent queries over 150 epochs, with rollbacks, standbys
and changes of parallelism. In the simulation, a model confirms each commit at which a view starts or
stops failing. The cost on error-free input was not measured; it is one `try` per batch.
