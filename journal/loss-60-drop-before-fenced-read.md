# LOSS-60: a drop can precede the rest of its batch (open)

**Symptom.** `DROP TABLE archive; ALTER TABLE events RENAME TO archive; BEGIN; TABLE archive; SELECT 1 / 0` reports `40003`, and the old `archive` is gone.

**Cause.** A query on a renamed table needs the committed name, which fences the writers of the old one. Usually the rename is
[published by itself](staged-view-reads.md). If it depends on another staged definition, such as the drop that frees its name, all are published.
A speculative run first checks the rest of the batch, but it ends at `BEGIN`, `COPY`, a result above 1 MiB or a client's request for a result.
`termflow.get_epoch` of a replaced view has the same limit. `SUBSCRIBE` to a new view and `RESUME` of a new table always publish everything.

**Options.**

- Reading without the fence would silently lose concurrent writes in a rotation.
- Refusing the query would break batches that `9ed61b1f` runs.
- The early publication could move each dropped relation to a reserved name, and the commit could drop it. That keeps the rows, and is the likely fix. It was not built.

**Test.** `test_read_under_the_name_of_a_dropped_table_keeps_that_table` in `tests/transactions/test_batch_guarantees.py` is the expected failure.
