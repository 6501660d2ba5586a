# FLUSH and suspended views

**Problem.** `FLUSH` skips a suspended view, so a later read can lack an acknowledged write. While the view was suspended, the read had
a warning. Once it resumed, the warning ended before it had caught up: a count of 500,000 flushed rows read 0, with no sign of a problem.

| Option | Result |
|---|---|
| `FLUSH` fails or waits | Rejected: one failing view would block the `FLUSH` of every client |
| Every read of a view that a `FLUSH` skipped fails | Rejected: a suspended view is promised to keep serving its last good epoch, and any client's `FLUSH` would end that |
| Only the flushing connection's reads fail | Rejected as the default: `DependentViewTest` and documented usage read the last good epoch on that connection |
| Warn at `FLUSH`, wait once the view has resumed, and fail on request | Chosen |

`ViewWaiter` compares the committed offsets with the required ones, because a view's state can change between the wait and the check.
That costs `FLUSH` one more request to the coordinator. Another connection has no such wait, but [a warning](wrong-744-resumed-view-lacks-flushed-writes.md).

**Tests.** `tests/flush/`.
