# LOSS-923: an unchanged definition with an aliased join discards its state after ADD COLUMN

**Found by** a tester.

**Symptom.** A view reads `(pings JOIN trucks USING (truck)) AS j`, and has no `*`. After an unused column is added to either table, the identical
`CREATE OR REPLACE` rebuilds the view, with the effects of [LOSS-922](loss-922-administrator-repeats-definition.md). `4c728174` does the same.

**Cause**, read from the source. An aliased join projects all columns of its inputs, and the stored text is bound without the added one, so the plans differ.

**Fix.** It projects the columns of its input's plan, which do not depend on the names.

**Test.** `test_unused_column_is_added` in `tests/retention/test_repeated_deployment.py`.
