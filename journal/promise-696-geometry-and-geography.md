# PROMISE-696: geometry is not unified with geography (open)

**Found** by a tester of `4c728174`.

**Symptom.** `coalesce`, `CASE` and `UNION` of a `geometry` and a `geography` fail with `42804`.

**Cause.** Not read.

No fix has been tried.

**Test.** `tests/geography/test_common_type.py` is an expected failure.
