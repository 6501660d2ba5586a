# HANG-14: a view that could not keep up committed nothing

The benchmark under overload showed it.

**Symptom.** A view's staleness grew by 10 s every 10 s. With rows of 0.3 ms and a backlog of a million, it committed nothing for minutes.

**Cause.** The time limit of an epoch only prevented further fetches. Two responses of up to a million rows each were always processed.
After the limit, a task also went on until a response happened to end with a statement.

**Fix.** A read has a target number of selected rows, and the log ends it with the first statement that reaches the target. `EpochRowLimit`
sets the target from the time that earlier epochs took to commit. A task's own busy time would miss the work behind an exchange.
A minimal epoch after every second slow one measures the fixed cost, so that a view with costly epochs does not shrink them until it stalls.

**Limits.** An epoch has at least one stored block and one whole statement of each partition. If rows suddenly cost much more, [one or two epochs](hang-32-row-limit-of-cheap-rows.md)
still have the old size (`costly_backlog_after_cheap_rows_commits_nothing.py`, an expected failure).
The first epoch of a new view has a row limit only if its one input is append-only. An independent
tester showed that a limit on some inputs made `CREATE` exceed a state limit, and that a dimension table's load raised the limit too far.
A view on views takes all changes of its inputs in one epoch, so under overload its commits become rarer
(`overloaded_dependent_commits_nothing.py`, an expected failure). Stepping through older input epochs was rejected without an
implementation: beyond the undo log, each step retracts one whole epoch and inserts the next, which costs as much as the present single step.

**Cost.** Each term needs a few more epochs to reach its full epoch size. The fetch request has one more field.

**Tests.** `reproductions/guards/overloaded_view_commits_nothing.py`, `overloaded_join_commits_nothing.py`,
`first_epoch_exceeds_state_limit.py`, `EpochRowLimitTest`.
