# PROMISE-48: the abandoned replacement of a dropped view prevented the drop of its input (open)

An independent tester of transactions found it.

**Symptom.** A frontend died during `CREATE OR REPLACE` of `m`. After `DROP MATERIALIZED VIEW m`, `DROP TABLE t` failed with `2BP01`, in a block at its `COMMIT`.

**Cause.** `m (replacement)` remained, and counted as a dependent of `t`.

**Fix.** A `DROP` includes the dependents that are replacements of views that do not remain. The replacement of an existing view still protects its inputs.
Dropping the replacement together with `m` was rejected, because a concurrent `CREATE OR REPLACE` could then fail instead of starting again.

**What remains.** An abandoned replacement still causes `2BP01` for `DROP COLUMN`, and for `DROP TABLE` once another view has the dropped view's name.
One of the current release also holds up the [repair of a defective plan](hang-56-abandoned-replacement-causes-conflicts.md). No fix was tried.

**Cost.** None.

**Test.** `reproductions/operations/abandoned_replacement_blocks_drop.py`. `abandoned_replacement_blocks_later_changes.py` is the expected failure.
