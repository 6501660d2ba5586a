# WRONG-68: a constant expression as a key of grouping sets made equal expressions NULL

An independent tester of the SQL suspected it, and a comparison with PostgreSQL 15 and 18 confirmed it.

**Symptom.** `SELECT 1 + 1 AS x, 1 + 1 AS y ... GROUP BY ROLLUP (x)` made `y` NULL in the total, and `HAVING 1 + 1 = 2` removed that row.
A window's `PARTITION BY 1` ignored that the key `1` is NULL in the total.

**Cause.** PostgreSQL folds constants before it matches keys. The fix of [WRONG-24](wrong-24-last-bits-and-zones.md) covered only literals, and no windows.

**Fix.** Any key of only literals and calls denotes one entry of the select list, and the equal keys of windows. A view of an earlier release with such a key is replaced.

**Cost.** PostgreSQL 15 does not fold a stable function such as `concat`, so a repeated key of that kind now differs from it.

**What remains.** That case, one key under two names, a constant that is a key by name and by value, and a repeated subquery
are in `small_differences.sql`, the expected failure of WRONG-24. PostgreSQL 15 ignores a constant key in `DISTINCT` and `ORDER BY`, and so loses rows.
That was not copied; PostgreSQL 18 agrees with Termflow.

**Tests.** `reproductions/sql/constant_expression_in_rollup.sql` and `PlanDefectTest`.
