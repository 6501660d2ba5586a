# SECURITY-735: the error of a view's own expression quoted a hidden row

**Found by** a review of the records, and for staged views by a tester of the clients.

**Symptom.** A cast in a plain view failed on a row that the view omits, and the error quoted the value. So did another role's materialized view, which a query evaluates on the frontend after it has replaced one of its inputs.
The role's own predicates also reached the rows behind a second such view.

**Cause.** Only the errors of running views were filtered. The barrier of an expanded materialized view was decided by its dependent's owner.

**Fix.** The binder lists the expanded views that can fail on a row. If the role cannot read all inputs of one, a data error of the query or materialized view keeps only its SQLSTATE.
An expanded materialized view is a barrier whenever the session's role cannot read its inputs.

**Not chosen.** Evaluating a view's filters before its other expressions would need an order among its conjuncts, which SQL does not give. An error does not record its operator, so the role's own errors in such a query are hidden too.

**Test.** `tests/privileges/test_hidden_rows.py`.
