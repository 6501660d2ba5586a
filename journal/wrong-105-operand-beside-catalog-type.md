# WRONG-105: an operand beside a `"char"`, `name` or `oid` keeps its own type

**Found by** an independent tester of the SQL. It is open.

**Symptom.** `coalesce(s::"char", 'abc')` gives `abc` instead of `a`, and `greatest(n::oid, -5)` treats -5 as negative. So do `CASE`, `UNION`, and a
comparison with a subquery's column of such a type. Only a value outside the type's range shows it. Cast that operand too.

**Cause.** These types are represented by `text` and `bigint`. `CatalogTypes` knows the type only of a cast's direct result, and converts the other
operands only in comparisons and JSON functions.

**Not chosen.** Refusing each comparison with a longer literal in a statement that passes on a `"char"` would also refuse comparisons of unrelated text
columns, such as `nspname = 'public'` in a catalog query. A fix must carry the type with the columns of subqueries and set operations.

**Test.** `tests/sql/test_catalog_types.py`.
