# WRONG-33: an upgraded view with a case-insensitive pattern counted deleted rows

**Found by** an independent tester of upgrades. After the upgrade from `6d0b823e`, `count(*)` with `~*` was 1 over an empty table, and a projection was suspended for good.

**Cause.** The matcher of [WRONG-19](wrong-19-regular-expressions.md) folds a few letters differently, such as the final sigma, so a retraction did not match its insertion.
`FunctionDefects` listed the constructs known to differ, and case folding was missing.

**Fix.** It lists what is known to be equal instead: case-sensitive, literal text. A view with any other pattern is replaced.

**Cost.** One replacement of each such view. If retention prevents it, see [WRONG-18](wrong-18-defective-plan-serves-rows.md).

**Tests.** `reproductions/operations/second_release_case_insensitive_pattern.py` and `PlanDefectTest`.
