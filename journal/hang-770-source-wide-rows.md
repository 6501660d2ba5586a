# HANG-770: an update of wide rows kept a source failing

A tester found it.

**Symptom.** An `UPDATE` of one column in 1,500 rows of 256 KB exceeded the log's limit for a statement at every retry.

**Cause.** Batches were bounded by the decoded bytes, which lack the rows that they replace.

**Fix.** `WriteLimit` lowers the number of changes per write after each such refusal, also for the deletions of `TRUNCATE` and snapshots. A single change that is refused stops its table.

**Test.** `tests/sources/test_large_rows.py`.

**Cost.** Up to five repeats of the transaction.
