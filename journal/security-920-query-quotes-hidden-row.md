# SECURITY-920: a query's error quotes a row that a plain view hides

**Found by** a tester.

**Symptom.** A view joins `shipments` with the reader's carrier, and filters on `weight::int > 0`. The reader's `TABLE mine` fails with
`invalid input syntax for type integer`, and the text of another carrier's row. So do `INSERT ... SELECT`, and a query on a new materialized view of a block.
`docs/privileges.md` says that such a role receives only the SQLSTATE. `4c728174` quotes the row too.

**Cause.** The first commit of the fix lacked its call in `QueryExecutor`.

**Fix.** `QueryExecutor` removes the values from the errors of such a query, as [SECURITY-735](security-735-errors-of-expanded-views.md) describes.

**Test.** `test_query_hides_the_values_of_omitted_rows` in `tests/privileges/test_errors_of_hidden_rows.py`.
