# WRONG-70: an upgrade made a view wrong if a `ROLLUP` key was a stable function of literals

An independent tester of the fix of [WRONG-68](wrong-68-constant-expression-in-rollup.md) found it. No release had it.

With a key such as `to_char(date '2024-01-15', 'YYYY-MM')`, `coalesce(key, 'total')` had the key's value in the total, and a
correct view of an earlier release was replaced by that plan. That fix treated every call of literals as a constant, but
PostgreSQL folds only immutable ones. It also matched two constant window keys that PostgreSQL does not match.

That fix was reverted. The final one knows which operations are stable.

Test: `reproductions/sql/stable_function_in_rollup.sql`.
