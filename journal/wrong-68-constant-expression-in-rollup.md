# WRONG-68: a constant expression as a key of grouping sets makes equal expressions NULL (open)

An independent tester of the SQL suspected it, and a comparison with PostgreSQL 15 and 18 confirmed it.

**Symptom.** `SELECT 1 + 1 AS x, 1 + 1 AS y ... GROUP BY ROLLUP (x)` makes `y` NULL in the total, and `HAVING 1 + 1 = 2` removes that row.
A window's `PARTITION BY 1` ignores that the key `1` is NULL in the total.

**Cause.** PostgreSQL folds constants before it matches keys. The fix of [WRONG-24](wrong-24-last-bits-and-zones.md) covered only literals, and no windows.

**Failed attempt.** Any key of only literals and calls denoted one entry of the select list, and the equal keys of windows. PostgreSQL does not fold
stable functions, so that made correct queries and stored views wrong ([WRONG-70](wrong-70-stable-rollup-key.md)). It is undone. A fix needs the volatility of every function and cast.

**How to avoid it.** Write the constant as a literal, or compute it in a subquery and group by that column.

**Related.** One key under two names, a constant that is a key by name and by value, and a repeated subquery
are in `small_differences.sql`, the expected failure of WRONG-24. PostgreSQL 15 ignores a constant key in `DISTINCT` and `ORDER BY`, and so loses rows.
That was not copied; PostgreSQL 18 agrees with Termflow.

**Test.** `reproductions/sql/constant_expression_in_rollup.sql`, an expected failure.
