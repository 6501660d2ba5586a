# WRONG-68: a constant expression as a key of grouping sets makes equal expressions NULL

An independent tester of the SQL suspected it, and a comparison with PostgreSQL 15 and 18 confirmed it.

**Symptom.** `SELECT 1 + 1 AS x, 1 + 1 AS y ... GROUP BY ROLLUP (x)` makes `y` NULL in the total, and `HAVING 1 + 1 = 2` removes that row.
A window's `PARTITION BY 1` ignores that the key `1` is NULL in the total.

**Cause.** PostgreSQL folds constants before it matches keys. The fix of [WRONG-24](wrong-24-last-bits-and-zones.md) covered only literals, and no windows.

**Failed attempt.** Any key of only literals and calls denoted one entry of the select list, and the equal keys of windows. PostgreSQL does not fold
stable functions, so that made correct queries and stored views wrong ([WRONG-70](wrong-70-stable-rollup-key.md)). It is undone. A fix needs the volatility of every function and cast.

**Fix.** `GroupingSetKeys` identifies a key by the entry of the select list that it denotes, as PostgreSQL does. One value under two names is two keys.
Another expression with that value denotes the first of them, unless PostgreSQL folds the value to a constant, or it is an uncorrelated subquery.
A window's key and a sort key denote the first equal entry.

`Volatility` decides what PostgreSQL folds. The bound expression cannot tell: the resolver has already folded casts such as `date` to `timestamptz`, and
expanded some functions. So the binder marks the result of each stable operation on constants as it resolves it, with a `coalesce` of one argument that the
planner's folding removes. A flag on each overload would have missed the implicit casts, and `||`, which PostgreSQL inlines.

The first version marked a whole `coalesce` if a branch had a stable cast. The comparison found that PostgreSQL discards such a branch first.

**Stored views.** `KEY_MATCHED_BY_VALUE` is recorded only where the earlier rule gave another match, so `ROLLUP` over columns, labels and stable keys keeps running.

**Not copied.** PostgreSQL 15 ignores a constant key when it sorts for `DISTINCT`, `ORDER BY` or a window, and evaluates a copy of a correlated key on an
arbitrary row of the group. Both results depend on its plan.

**Keys that are equal after folding.** PostgreSQL matches `n + (1 + 1)` with the key `n + 2`, and so does `FoldedKeys`. The first version trusted Termflow's
own folding, and differed in 43 of 400 queries with `coalesce(NULL, n)`, which PostgreSQL keeps, and in 14 of 400 with `concat('a' || 'b')`, whose argument
has another type than `'ab'`. So only plain folding is copied. A match that needs `coalesce`, a stable call or a rewritten condition gets `0A000` if it would
change a row, and so do two keys such as `x` and `NOT NOT x`, to which the binder gives one value. The text of a stored view is then matched as written.

**Tests.** `tests/sql/test_grouping_sets.py` compares each function and cast on each type, and 800 generated queries, with PostgreSQL.
Also `constant_expression_in_rollup.sql` and `stable_function_in_rollup.sql` in `reproductions/sql/`.
