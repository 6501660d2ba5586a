# LOSS-733: DROP COLUMN ... CASCADE dropped a view that did not use the column

**Found by** a tester who built an application.

**Symptom.** A view with an alias list such as `s (a, b, c)`, or with an aliased join, depended on all of the table's columns.

**Cause.** The check binds the text without the column, which shifted the aliases and changed the join's projection.

**Fix.** A removed column keeps its index in the `InputBinding`, under a name that no identifier, `*` or `NATURAL JOIN` matches. The binding to a replaced input, which would have shifted the aliases too, does the same.

**Test.** `tests/sql/test_column_dependencies.py`.
