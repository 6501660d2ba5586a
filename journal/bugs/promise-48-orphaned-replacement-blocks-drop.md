# PROMISE-48: the abandoned replacement of a dropped view prevented the drop of its input

An independent tester of transactions found it.

**Symptom.** A frontend died during `CREATE OR REPLACE` of `m`. After `DROP MATERIALIZED VIEW m`, `DROP TABLE t` failed with `2BP01`, in a block at its `COMMIT`.

**Cause.** `m (replacement)` remained, and counted as a dependent of `t`.

**Fix.** A `DROP` includes the dependents that are replacements of views that do not remain. The replacement of an existing view still protects its inputs.
Dropping the replacement together with `m` was rejected, because a concurrent `CREATE OR REPLACE` could then fail instead of starting again.

`DROP COLUMN` follows the same rule, and a view that is newer than the replacement does not count as the one that it replaces.
The [repair of a defective plan](hang-56-abandoned-replacement-causes-conflicts.md) supersedes a client's replacement that has caught up and was not switched within its next round.

**Cost.** A statement whose replacement has caught up while the copy of a dependent has not can be superseded by the repair, and fails with `40001`.

**Tests.** `abandoned_replacement_blocks_drop.py` and `abandoned_replacement_blocks_later_changes.py` in `reproductions/operations`.
