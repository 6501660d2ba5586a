# WRONG-49: a query after an UPDATE saw part of a concurrent write

Found by an independent tester of the clients.

After an `UPDATE` in the same transaction, a query added the counts of two statuses, between which another client moved a row.
The sum was 9 or 11 instead of 10 in 200 of 216 reads.

A table with pending changes is read by a dry run on the log leader, which sees the latest rows. Each scan had its own.

One dry run now answers all scans of a statement. Each keeps its limit of 32 MiB. Cost: together they must fit in 128 MiB,
and in the log leader's statement memory.

Failed attempt: the frontend read the columns of all scans for the rows of all scans, and filtered them. An independent tester of
that fix showed that one wide row beside `count(*)` then read the whole table, and failed with `54000`.

Tests: `query_after_update_sees_partial_write.py`, `overlapping_scans_exceed_limit.py` and `shared_scan_reads_whole_table.py` in `reproductions/clients/`.
