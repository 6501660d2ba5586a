# WRONG-18: a defective stored plan kept serving wrong rows

**Found by** a review of the project's records, and reproduced by an independent tester of upgrades. A first-release view whose input retention had removed returned a wrong date
for rows written after the upgrade, with a warning.

**Cause.** Such a view cannot be replaced exactly, and the design preferred its rows to an error. Every defective view also served its rows until its replacement finished.

**Fix.** `Execution.checkPlanDefects` precedes every read and subscription. If the view can be replaced, the statement waits for that and is bound again. Otherwise it fails with `55000`, the
defect and the remedy. The dashboard and `view_has_error` now show the error too. A query that the current binder refuses is no evidence of a defect, so its view keeps serving.

A default of `lag` that really is rounded, and `to_char` of a real with 6 decimal places, were classed as unlikely, although ordinary rows are wrong. They prevent reads too.

Refusing every possibly affected view was tried, and made correct views unreadable ([PROMISE-20](promise-20-correct-view-refused.md)). The next attempt let a view keep serving
if only rare values revealed its defect, such as 16-digit arguments of a variance. That served wrong rows, because nothing stored shows whether the view has read
such a value. The class `UNLIKELY` is deleted, and its members went three ways:

| Now | Members |
|---|---|
| No defect, because SQL permits the difference | The order of a series, `VALUES` or a union; a sum that is compared with a multiple of another; `UNION ALL` of exact numbers before a double |
| No defect, because the detection is narrower | Case-sensitive patterns without classes, if they only match or have no groups; a default of `lag` that the column's type keeps |
| Prevents reads | All others. A needless evaluation does so only while the view skips a row |

A conversion that accepted invalid text only lacks an error, and [keeps its rules](stored-input-rules.md): its rows are exact whenever PostgreSQL has a result. Refusing those would have
refused every view that casts text to `jsonb`. An interval with 17 nines in a fraction of a day counts as one of them; its earlier value is equal under `=`.

More views are now unreadable, so there is another way to continue. `allow_defective_plan` accepts the defects; it stores the planner version, so that a later
release's defects need a new acceptance.

**Built and removed: rebuilding windows within the retention.** `RetainedWindows` in `5914df4c` did that automatically. It cannot be proved from the plan: retention counts
from the write, and `due_at > now() - INTERVAL '1 hour'` can hold for a year. The removed rows are gone, so it sampled the newest 10,000 rows of each partition for dates
that far ahead. A sample size thus selected a result, and one removed row with such a date disappeared from the view without an error. A proof needs the log to record the
latest value of each time column among the removed rows, which earlier releases did not.

A top-N of groups that either release has planned evaluates a later sort key only for its candidates. If that key fails for another group, the view stays `RUNNING` where a new one
would be suspended, and its replacement fails on that group. Its rows are right, because the first key already excludes the group; only the error is missing. Switching to the failed
replacement would make a view with right rows unreadable, so the replacement is retried instead.
That is an expected failure in `tests/upgrades/test_undetected_differences.py`.

**Not chosen.** Continuing from the old state with a new plan is not exact, because the state already contains the defect's results.

**Cost.** After an upgrade, reads of a defective view wait up to 30 s for its replacement, and then get `40001`. The rows of one that cannot be replaced are no longer readable,
even if its data never revealed the defect. While a plan of an earlier release exists, each frontend asks the coordinator for the failing rows every 2 s, and so does each read of a
skipping view with such a defect.

**Tests.** `reproductions/operations/first_release_defective_plan_serves_wrong_rows.py`. `second_release_unlikely_defect_serves_wrong_rows.py`,
`upgraded_skipping_view_is_refused_only_if_wrong.py`, `second_release_variance_keeps_15_digits.py`, `tests/sql/test_defective_plans.py` and `PlanDefectTest`.
`DiskFormatTest` required the warning and the rows; it now requires the refusal.
