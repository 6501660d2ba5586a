# WRONG-18: a defective stored plan kept serving wrong rows (open)

**Found by** a review of the project's records, and reproduced by an independent tester of upgrades. A first-release view whose input retention had removed returned a wrong date
for rows written after the upgrade, with a warning.

**Cause.** Such a view cannot be replaced exactly, and the design preferred its rows to an error. Every defective view also served its rows until its replacement finished.

**Fix.** `Execution.checkPlanDefects` precedes every read and subscription. If the view can be replaced, the statement waits for that and is bound again. Otherwise it fails with `55000`, the
defect and the remedy. The dashboard and `view_has_error` now show the error too. A query that the current binder refuses is no evidence of a defect, so its view keeps serving.

A default of `lag` that really is rounded, and `to_char` of a real with 6 decimal places, were classed as unlikely, although ordinary rows are wrong. They prevent reads too.

Refusing every possibly affected view was tried, and made correct views unreadable ([PROMISE-20](promise-20-correct-view-refused.md)). The detection now separates the constructs that
ordinary rows reveal, which prevent reads, from similar ones that they do not:

| Prevents reads | Keeps serving |
|---|---|
| An order that comes from an array, if the query uses the elements | One from a series, `VALUES` or a union; `EXISTS` |
| Two sums of one column that are compared directly | A sum that is compared with a multiple of another |
| A set operation that compares a `real` with a `numeric` | `UNION ALL`, and other types |
| Classes and word boundaries that knew only ASCII; mixed greediness without a final anchor | Other patterns |
| A defect that needs a skipped row, while the view reports one | The same plan while no row fails |

**What remains.** A view that cannot be replaced keeps serving if only rare values reveal its defect (`UNLIKELY`): 16-digit arguments of a variance, a last bit, a few letters and spaces
in a pattern, or a time before 1970. Nothing stored shows whether it has read one. `second_release_variance_keeps_15_digits.py` shows one.

A top-N of groups that either release has planned evaluates a later sort key only for its candidates. If that key fails for another group, the view stays `RUNNING` where a new one
would be suspended, and its replacement fails on that group. Its rows are right, because the first key already excludes the group; only the error is missing. Switching to the failed
replacement would make a view with right rows unreadable, so the replacement is retried instead.

**Not chosen.** Continuing from the old state with a new plan is not exact, because the state already contains the defect's results.

**Cost.** After an upgrade, reads of a defective view wait up to 30 s for its replacement, and then get `40001`. The rows of one that cannot be replaced are no longer readable,
even if its data never revealed the defect. While a plan of an earlier release exists, each frontend asks the coordinator for the failing rows every 2 s, and so does each read of a
skipping view with such a defect.

**Tests.** `reproductions/operations/first_release_defective_plan_serves_wrong_rows.py`. `second_release_unlikely_defect_serves_wrong_rows.py`,
`upgraded_skipping_view_is_refused_only_if_wrong.py` and `PlanDefectTest`.
`DiskFormatTest` required the warning and the rows; it now requires the refusal.
