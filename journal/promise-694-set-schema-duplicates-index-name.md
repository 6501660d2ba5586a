# PROMISE-694: SET SCHEMA duplicates an index name (open)

**Found** by a tester of `4c728174`.

**Symptom.** `SET SCHEMA` can give a schema two indexes with one name, and `DROP INDEX` then drops the older one.

**Cause.** Not read.

No fix has been tried.

**Test.** `reproductions/clients/set_schema_duplicates_index_name.py` is an expected failure.
