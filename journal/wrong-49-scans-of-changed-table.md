# WRONG-49: a query after an UPDATE saw part of a concurrent write

Found by an independent tester of the clients.

After an `UPDATE` in the same transaction, a query added the counts of two statuses, between which another client moved a row.
The sum was 9 or 11 instead of 10 in 200 of 216 reads.

A table with pending changes is read by a dry run on the log leader, which sees the latest rows. Each scan had its own.

`SharedScan` reads the union of a statement's scans once, and filters it for each. Cost: with different scans, the dry run
also returns the columns of their filters.

Test: `reproductions/clients/query_after_update_sees_partial_write.py`.
