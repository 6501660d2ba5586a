# PROMISE-710: an error after an early commit is 40003 without a fault (open)

A review of the manual found it.

**Symptom.** `INSERT ...; CALL ...; SELECT 1 / 0` reports `40003`, and the row is stored. So does an error after `RESUME`, `SUBSCRIBE`, a second write id for a table, or a sink without a snapshot, unless it is found in advance.

**Cause.** Those statements act at once, and need the earlier writes in the log. `DISCARD` did too, without a need, and now commits nothing.

**Not built.** Refusing them after a write would break batches that lose nothing. Keeping the promise needs log entries that stay invisible until a later decision, as does [PROMISE-60](promise-60-view-on-pending-writes.md).

**Test.** `test_error_after_a_procedure_changes_nothing` is the expected failure.
