# PROMISE-928: the advised replacement of a view whose time is ahead changes nothing

**Found by** a tester.

**Symptom.** A view without `now()` is a day ahead, and retention has removed its input. The manual and the error of a new dependent advise `CREATE OR REPLACE` with
`allow_removed_rows = true`. That statement keeps the view as unchanged, with its time. `4c728174` does the same.

**Cause**, read from the source. `UnchangedDefinition.needsRepair` looks for the error `VIEW_TIME_AHEAD`, which `ViewTimeCheck` gives only to a view that uses `now()`.

**Fix.** The manual and the error advise `rebuild = true` too. Rebuilding on `allow_removed_rows` alone was rejected: a deployment that always has that option would discard the history of a readable, right view.

**Test.** `test_advised_replacement_corrects_the_time` in `tests/durability/test_replacement_after_wrong_clocks.py`.
