# PROMISE-11: the differential test accepted errors that only Termflow raises

**Found by** a review of the project's records. Such an error suspends a view, but it counted as a defect only in some pipelines, and the generators had lost the inputs that caused differences.

**Fix.** Every error or refusal of a generated query that PostgreSQL does not share is a defect. Random tables have infinite dates and times again, and the expression generator has its ambiguous pattern.

**What remains.** 6 of the test's 820 queries fail only in Termflow, by [HANG-11](hang-11-needless-errors.md). `DifferentialTest` names them as expected failures; any other one fails it.
On a cluster, the data errors of queries with `now()` are exempt, because a suspended view does not report the time at which it failed.
