# LOSS-926: a table alias in the select list discards a view's state

**Found by** a tester.

**Symptom.** `SELECT truck % 10 ... GROUP BY truck % 10` becomes `SELECT p.truck % 10 ... FROM pings p GROUP BY truck % 10`. A table alias should keep the view, but it is
rebuilt, with the effects of [LOSS-922](loss-922-administrator-repeats-definition.md). `4c728174` keeps it.

**Cause**, read from the source. `QuerySyntax.replaceReferences` compares a key with the select items before their names are removed, so only one of the texts has a reference there.

**Fix.** It compares them without their names.

**Test.** `test_columns_gain_a_table_alias` in `tests/retention/test_repeated_deployment.py`.
