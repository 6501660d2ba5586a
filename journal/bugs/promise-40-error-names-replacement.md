# PROMISE-40: an error named a replacement after its switch

Found by an independent tester of the fix of [HANG-42](hang-42-suspended-dependent-blocks-repair.md).

**Symptom.** Reads and `last_error` of a dependent reported `input view "rates (replacement)" is suspended`, although no such view existed any more.

**Cause.** The copy of the dependent was suspended before the switch, and the stored text of its error had the names of that time.

**Fix.** `ViewInputs` omits the reserved suffix from the stored error of a view that is no replacement, because such a view cannot read one.

**Test.** `reproductions/operations/suspended_dependent_blocks_plan_repair.py`.
