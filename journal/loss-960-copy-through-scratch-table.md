# LOSS-960: a DELETE commits before a copy that passes through a scratch table

**Found by** a tester. Open.

**Symptom.** A batch copies `inbox` to a scratch table, deletes its rows, copies the scratch table to a new `archive`, and drops the scratch table. An error after a `FLUSH`
leaves the rows in no table. `4c728174` has it too.

**Cause**, read from the source. `CommitOrder.addStatement` gives a table only the copies that exist at its `DELETE` as predecessors. A later copy of such a copy adds none, and
`listLateWrites` ignores the dropped scratch table. An existing `archive` thus also commits after the `DELETE`.

**Fix.** `CommitOrder` replaces a dropped copy by that table's own copies.

**Test.** `tests/transactions/test_indirect_copies.py`.
