# HANG-46: a view on a table and a view stopped committing after large input

An independent tester of the operator's tools found it. No release has it; it came with the fix of [CRASH-11](crash-11-queued-evaluations.md).

**Symptom.** On a worker of 256 MB, 12 views joined a table with a view and called `lower()`. After a write of three rows of 1 MB,
two or three of them stayed `RUNNING` and never committed again.

**Cause.** A task's table reader and view reader shared one account in `EvaluationInputMemory`, which has one waiting read. If both were
refused, the second replaced the first, which was never repeated. Each reader also cleared the other's admission.

**Fix.** Each reader has its own account.

**Cost.** The 256 KiB that are never counted apply to each of the two readers.

**Test.** `reproductions/guards/table_and_view_inputs_share_one_waiter.py`.

[Byte credits](../byte-credits.md) have since replaced this admission.
