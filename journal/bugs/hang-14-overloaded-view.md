# HANG-14: a view that could not keep up committed nothing

The benchmark under overload showed it.

**Symptom.** A view's staleness grew by 10 s every 10 s. With rows of 0.3 ms and a backlog of a million, it committed nothing for minutes.

**Cause.** The time limit of an epoch only prevented further fetches. Two responses of up to a million rows each were always processed.
After the limit, a task also went on until a response happened to end with a statement.

**Fix.** A read has a target number of selected rows, and the log ends it with the first statement that reaches the target. `EpochRowLimit`
sets the target from the time that earlier epochs took to commit. A task's own busy time would miss the work behind an exchange.
A minimal epoch after every second slow one measures the fixed cost, so that a view with costly epochs does not shrink them until it stalls.

Earlier rows do not predict the cost of a call that is [not linear](hang-44-input-of-same-table.md), such as a regular expression or `repeat`.
A task with such a call fetches about 2,048 rows per response, and nothing while a call runs in the background. The time limit then ends its epoch although cheap rows have raised the row limit.
With 8,192 rows and fetches during calls, about six responses were queued when the limit was reached. That epoch took 24 s on a slower machine, and 15 to 17 s with the smaller responses alone.

**Limits.** An epoch has at least one stored block and one whole statement of each partition. If rows suddenly cost much more for another reason, such as the matches of a join, [one or two epochs](hang-32-row-limit-of-cheap-rows.md)
still have the old size. Discarding the rest of a response was rejected without an implementation: its batches have no offsets at which an epoch could end.
The first epoch of a new view has a row limit only if its one input is append-only. An independent
tester showed that a limit on some inputs made `CREATE` exceed a state limit, and that a dimension table's load raised the limit too far.

**Views on views.** Beyond its input's undo log, a dependent retracted one whole epoch and inserted the next, and its query processed both.
That took twice as long as its first epoch, so the next step could again exceed the undo log, however light the load.
`ViewSourceReader` now adds up each such part in a `NetInput`, and the query sees only the difference. The step still reads and hashes both epochs.
After a change of the input's parallelism, rows have moved between parts and do not cancel in that one step.

A view on views still takes all changes of its inputs in one epoch, so while it is overloaded its commits become rarer
(`overloaded_dependent_commits_nothing.py`, an expected failure). Stepping through older input epochs was rejected without an
implementation. It would retain a checkpoint for each epoch of the lag, the manual promises one epoch, and a single epoch of a fast input
can already be minutes of work for the dependent. Smaller input epochs would let a dependent delay its input.

**Cost.** Each term needs a few more epochs to reach its full epoch size. The fetch request has one more field.
With small responses, a new view with `regexp_replace` read 8 million rows in 0.29 to 0.46 s instead of 0.25 to 0.32 s, and
4 million beside ten overloaded views in 1.2 to 2.3 s instead of 0.4 to 1.3 s.

**Tests.** `reproductions/guards/overloaded_view_commits_nothing.py`, `overloaded_join_commits_nothing.py`,
`costly_backlog_after_cheap_rows_commits_nothing.py`, `first_epoch_exceeds_state_limit.py`,
`lagging_dependent_repeats_unchanged_rows.py`, `EpochRowLimitTest`.
