# CRASH-50: views that split one large text ended a small worker

**Found** by an independent tester, also in `9ed61b1f`. 36 views with `string_to_table` on one text of 3 MB exhausted the heap of a 256 MB worker.

**Causes**, from reading the code:

- The table function kept its last array until its next input.
- The `RowMerger` before it emitted the row at the end of the epoch, when its [credit](../byte-credits.md) had returned, so all tasks expanded it at once.
- The credit counted the encoded row, but neither its decoded copy nor the array.

**Fix.** The function releases its array. Batches of over 1 MiB bypass the merger before an array or a document is expanded, and such a plan is charged eight times what it borrows (`InputCost`).
The release alone did not prevent the exit. The other two changes were not measured apart.

**Limits.** The factor is an estimate. A large value that comes from an operator's state, such as the stored side of a join, has no credit.

**Tests.** `tests/memory/test_operator_memory.py` and `CreditPoolTest`.
