# LEAK-620: a replaced plain view was computed without SELECT on its inputs

**Symptom.** The owner of a plain view could replace it with a query on a table that she could not read. The materialized views on it then held that table's rows,
and the statement's success or failure revealed whether a row matched her condition.

**Cause.** The inputs of a plain view are checked at each use, which sufficed while a view with dependents could not be replaced.

**Fix.** If a materialized view uses the view, the statement needs `SELECT` on the new inputs, as for a function.

**Test.** `tests/transactions/test_plain_view_replacement.py`.
