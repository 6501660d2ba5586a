# PROMISE-797: a deletion in a source without a key stopped the table

A tester found it with a real connector.

**Symptom.** In the documented configuration, a `DELETE` stopped the table with "the tombstone has no key".

**Cause.** Debezium follows such a deletion with a record that has neither a key nor a value.

**Fix.** The merge ignores it. Compaction cannot have removed its deletion, because a compacted topic refuses records without a key.

**Test.** `test_snapshot_rows_with_one_key` in `tests/debezium/test_source_evidence.py` deletes such a row.
