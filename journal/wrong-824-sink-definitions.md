# WRONG-824 and WRONG-825: a batch gave a sink other changes than its definition says

**Found by** a tester.

- WRONG-824: `INSERT; CREATE SINK ... (snapshot = false)` delivered the inserted rows. The statement waited only for committed writes, and not at all for a suspended view.
- WRONG-825: a query dropped a sink, swapped two column names, committed early and failed. The sink remained, and read the other columns.

**Fix.** A sink without a snapshot is created only if its view has every earlier write; otherwise the statement fails with `25001` or `55000`. Committing the writes first would
turn each later error of the query into `40003`. An early commit that must keep a dropped sink is refused with `25001` unless the sink's columns keep their positions.

**Tests.** `test_sink_without_snapshot_delivers_no_earlier_write` and `test_sink_that_outlives_its_drop_keeps_its_columns` in `tests/sinks/test_statements.py`.
