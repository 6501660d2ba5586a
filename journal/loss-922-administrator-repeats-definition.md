# LOSS-922: an administrator's unchanged definition discards the state of another owner's view

**Found by** a tester.

**Symptom.** A deployment creates a materialized view on a plain view, and gives it to a regular role. When the administrator repeats the identical
`CREATE OR REPLACE`, the view is rebuilt. After retention, the statement fails with `55000`; with `allow_removed_rows = true`, the view loses its history.
The owner's own statement keeps the view. `4c728174` rebuilds it too.

**Cause**, read from the source. `ViewDefinition.hasQuery` binds the stored text as the owner, with a security barrier, and compares that plan with the statement's, which has none.

**Fix.** Both texts are bound as the owner.

**Test.** `test_administrator_repeats_the_definition_of_another_owner` in `tests/retention/test_repeated_deployment.py`.
