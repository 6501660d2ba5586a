# WRONG-37: a query read a dropped table as empty

An independent tester of the core found it in a recorded history.

**Symptom.** A frontend could not reach the log for 5 s, while a block on another one dropped, created and filled a table.
Its `count(*)` returned 0, and its `INSERT ... SELECT` stored nothing.

**Cause.** The log reports the offsets 0 to 0 for a dropped table, and an empty range needs no fetch, which would have failed.

**Fix.** After an end offset of 0, the query checks that the current catalog has the table, and is otherwise bound again.
An error from the log was not chosen, because `FLUSH` and the coordinator ask for many tables at once.

**Cost.** One more request for the catalog's version when a query reads an empty partition.

**Test.** `reproductions/history/query_reads_replaced_table_as_empty.py`.
