# HANG-32: costly rows got the row limit of cheap rows

A tester of the [PROMISE-2](promise-2-fixes-delay-views-at-full-load.md) fixes found it.

**Symptom.** After a dimension table's load, a join view's worker restarted over a backlog of costly events. The view committed
nothing for minutes, and `ALTER ... RESET` did not help.

**Cause.** Every term inherited the least row limit from the last epoch with rows, whatever its table. Within a term, the limit
fell only after a slow commit, when the next epoch had already begun with the old limit.

**Fix.** Each term starts with 1,024 rows again. A task also caps an epoch at the rows that would take 5 s at its previous epoch's
busy time per row. The cap allows at least 1,024 rows and twice the previous epoch, because that time can be a fixed cost.

**Cost.** The first two epochs of a term are small, which delays a reset at full load by about that many epochs (not measured).
A view with a fixed cost of seconds for each epoch needs more epochs for a sudden backlog.

A later change lets a term start with the rows of a [short outage of a steady input](../second-failures-and-slow-loads.md).

**Limits.** The first epoch of costly rows in a running term still has the old limit, which matters if a large backlog appears between
two barriers. If the cost is in another task, so has the second. `ALTER ... RESET` ends such an epoch. A task with a call whose cost
depends on its values [fetches small responses](hang-14-overloaded-view.md) instead.

**Tests.** `reproductions/recovery/reset_inherits_row_limit.py`,
`MinRowLimitTest`, `EpochRowLimitTest`.
