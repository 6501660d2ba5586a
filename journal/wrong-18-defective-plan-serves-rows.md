# WRONG-18: a defective stored plan kept serving wrong rows

**Found by** a review of the project's records, and reproduced by an independent tester of upgrades. A first-release view whose input retention had removed returned a wrong date
for rows written after the upgrade, with a warning.

**Cause.** Such a view cannot be replaced exactly, and the design preferred its rows to an error. Every defective view also served its rows until its replacement finished.

**Fix.** `Execution.checkPlanDefects` precedes every read and subscription. If the view can be replaced, the statement waits for that and is bound again. Otherwise it fails with `55000`, the
defect and the remedy. The dashboard and `view_has_error` now show the error too. A query that the current binder refuses is no evidence of a defect, so its view keeps serving.

A default of `lag` that really is rounded, and `to_char` of a real with 6 decimal places, were classed as unlikely, although ordinary rows are wrong. They prevent reads too.

**What remains.** A view that cannot be replaced keeps serving if its defect is `UNLIKELY`. Nothing stored shows whether such a view is affected. Refusing most of them was tried, and made correct
views unreadable ([PROMISE-20](promise-20-correct-view-refused.md)). `second_release_variance_keeps_15_digits.py` shows one.

**Not chosen.** Continuing from the old state with a new plan is not exact, because the state already contains the defect's results.

**Cost.** After an upgrade, reads of a defective view wait up to 30 s for its replacement, and then get `40001`. The rows of one that cannot be replaced are no longer readable.

**Tests.** `reproductions/operations/first_release_defective_plan_serves_wrong_rows.py`. `second_release_unlikely_defect_serves_wrong_rows.py` and `PlanDefectTest`.
`DiskFormatTest` required the warning and the rows; it now requires the refusal.
