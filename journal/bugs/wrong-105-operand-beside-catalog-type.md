# WRONG-105: an operand beside a `"char"`, `name` or `oid` kept its own type

**Found by** an independent tester of the SQL.

**Symptom.** `coalesce(s::"char", 'abc')` gave `abc` instead of `a`, and `greatest(n::oid, -5)` treated -5 as negative. So did `CASE`, `UNION`, and a
comparison with a subquery's column of such a type.

**Cause.** These types are represented by `text` and `bigint`, and `CatalogTypes` knew the type only of a cast's direct result.

**Fix.** The columns of subqueries, set operations and `VALUES` inherit the type, and so do the calls in `PolymorphicCall`.

**Not chosen.** Refusing each comparison with a longer literal would also refuse `nspname = 'public'` in a catalog query. Three more kinds of `DataType` would
need a case in every operator and stored plan, for types that no table has.

**Test.** `tests/sql/test_catalog_types.py` compares 680 combinations of a source and a use with PostgreSQL. The first version of the fix missed `unnest` of
several arrays, and `ARRAY(SELECT ...)`, whose empty result was an array of `text`.
