# PROMISE-61: a flushed row fails an earlier replacement of its batch (open)

**Symptom.** `CREATE OR REPLACE MATERIALIZED VIEW ...; UPDATE ...; FLUSH`, where the new definition fails on the updated row, reports `40003`.
The row is stored and the old view remains. `9ed61b1f` replaced the view, which the row then suspended. The same happens without `FLUSH`
if another write to the view's input precedes the replacement.

**Cause.** The replacement drops the old view, so it stays staged. The old view reads the row, and the suspended replacement can no longer reach it.
A switch would move readers backwards.

**Options.** A commit [pauses the old views](../staged-view-reads.md) during its writes, but `FLUSH` must let them advance. Switching anyway would leave
a view that fails every read, which is worse than keeping the old one.

**Test.** `test_flushed_row_suspends_a_replacement_of_its_batch` in `tests/transactions/test_batch_guarantees.py` is the expected failure.
