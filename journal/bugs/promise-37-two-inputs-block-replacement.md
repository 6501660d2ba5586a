# PROMISE-37: two inputs of one dependent block each other's replacement (open)

Found by an independent tester of the operator's tools.

**Symptom.** A view joins two others. If both are suspended, or retention has removed rows of a table that both read,
`CREATE OR REPLACE` of either fails with `55000`. Nothing is changed.

**Cause.** The dependent's copy needs a prefix that both inputs share, and gets one only if both are replaced in one step.
No statement does that.

**Rejected fix.** [HANG-42](hang-42-suspended-dependent-blocks-repair.md) switches to a failed copy only if the old dependent is
unreadable. Here it still serves an epoch, which the switch would take from its readers.

Copying the other input as well was considered, and not built. With its own query the copy is suspended again. With `on_error = 'skip'`, or from the retained rows only,
it would change the result of a view that the statement does not name.

**Workaround.** For failing rows, set `on_error = 'skip'` on one input, and then replace the other one first. The third view stays.

**Since then.** Under retention, an input is replaced if the removed rows [have no effect](../proofs-about-removed-rows.md), or with `allow_removed_rows`.
Two suspended inputs are replaced in one query or block (`tests/retention`). Only replacing them one at a time still fails.

**Test.** `reproductions/operations/two_suspended_inputs_block_replacement.py` is an expected failure.
