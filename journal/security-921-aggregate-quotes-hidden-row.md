# SECURITY-921: an aggregate's error quotes a row that a plain view hides

**Found by** a tester.

**Symptom.** A role creates a materialized view on a plain view that takes a percentile's fraction from a column. The statement fails with
`percentile value ... is not between 0 and 1`, and the value of a hidden row. `4c728174` does the same.

**Cause.** `Failures.canQuoteRow` checks the arguments of an aggregate, but not whether the aggregate itself can fail.

**Fix.** A percentile counts as an expression that can fail. No other aggregate quotes a value.

**Test.** `test_aggregate_hides_the_values_of_omitted_rows` in `tests/privileges/test_errors_of_hidden_rows.py`.
