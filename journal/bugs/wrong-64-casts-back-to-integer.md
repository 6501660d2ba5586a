# WRONG-64: casts from `"char"` and `oid` back to an integer failed

Found by an independent tester of the fixes of WRONG-24, which caused it. No release has it.

**Symptom.** `65::"char"::int` and `(-1)::oid::int` failed, and `k::oid = k` omitted negative `k`. Such a view was suspended after a restore.

**Cause.** The cast converted the value, but its type stayed `text` or `bigint`, so the next cast was not the inverse.

**Fix.** The conversion of integers was undone. It returned with [WRONG-24](wrong-24-last-bits-and-zones.md), whose binder knows the type of a cast's result.

**Test.** `reproductions/sql/rare_templates_and_casts.sql`.
