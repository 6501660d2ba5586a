# PROMISE-33: DROP CASCADE in a block gave 2BP01

A developer reproduced it from a lead of a code review.

**Symptom.** Another session created a view on a table between a block's `DROP TABLE ... CASCADE` and its `COMMIT`. That failed with
`2BP01` and the advice to use `CASCADE`, instead of the documented `40001`, so clients did not retry.

**Cause.** The block lists the dependents at its `DROP`, and the coordinator drops that list without `CASCADE`.

**Fix.** `PendingTables` reports `40001`, unless a drop without `CASCADE` has a remaining dependent.

**Test.** `reproductions/clients/block_drop_misses_concurrent_dependent.py`.
