# PROMISE-60: a new view fails only after its batch's writes are stored (open)

**Symptom.** `UPDATE t SET n = 0; CREATE MATERIALIZED VIEW v AS SELECT 10 / sum FROM total`, where the view `total` reads `t`, reports `40003`.
The update is stored and `v` does not exist. The contract allows `40003` only after a fault, a `FLUSH` or a size limit.
An error after a query that needs the [running instance](../staged-view-reads.md) of a new view with pending input is reported in the same way.

**Cause.** Only the workers can compute `total` with the update, and they read only the log.

**Options.** The frontend could evaluate the older view's query too. That is not exact after retention, with skipped rows or with `now()`,
and it reads all input of that view. A complete fix needs writes that the log holds back from all other readers. Neither was built.

**Test.** `test_error_without_fault_or_flush_changes_nothing[view_on_view]` in `tests/transactions/test_batch_guarantees.py` is the expected failure.
