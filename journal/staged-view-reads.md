# Reads of staged views, and early publications

**Problem.** A review of [staged definitions](staged-definitions.md) found two roots of twelve bugs. A query on a staged materialized view
ran the view's query on the frontend, with the reader's time zone, without `on_error`, with microseconds in `now()`, and with different prefixes
of one table. And a statement that needed one staged definition in the cluster either published all of them, drops included, or none.

**Decision.** `ViewBuilder` can start the staged views under their reserved names at any statement, and the commit adopts them.
That serves reads, `termflow.get_epoch`, `EXPLAIN ANALYZE`, `CALL`, `FLUSH` and the system tables without a publication.

| Question | Chosen | Rejected, by reasoning and without a prototype |
|---|---|---|
| A read of a staged view | The frontend evaluates it if `StagedViewReads` finds that exact; otherwise the running view | Always the running view: it needs the pending writes to be committed, and shows reserved names to other sessions during a block. Always the frontend: it would need a second implementation of each property of a view |
| `termflow.*` | The coordinator's report with the transaction's names | Publishing first: the speculation saw other rows than the real run, and reported false errors |
| A rename or a view's option beside a drop | Published by itself, if applying it first yields the same catalog | A list of the kinds of dependency: the trial uses the catalog's own rules |
| A write that suspends an earlier replacement | The old views are paused from the check to the switch | Switching before the writes: a write conflict would follow the drop |

**Traps.**

- A view must start before an early commit of writes. Otherwise retention can remove flushed rows before it reads them.
- The step that ended a speculation started another when it ran again, and failed with `40001`.
- A dependent of a view that pending writes correct stays suspended for a moment longer than its input, so the commit waits for it.
- A pending write remembers its table's committed name. The first version failed it with `40001` after publishing the transaction's own rename.

**Open.** [PROMISE-62](bugs/loss-60-drop-before-fenced-read.md), [PROMISE-60](bugs/promise-60-view-on-pending-writes.md), [PROMISE-61](bugs/promise-61-flushed-row-fails-replacement.md).

**Tests.** `tests/transactions/test_batch_guarantees.py`.
