# LOSS-24: a write was acknowledged after its table was archived and dropped

An independent tester of the clients found it.

**Symptom.** While a block or `COPY` was open, another session renamed the table, copied its rows to an archive and dropped it. The
write was then acknowledged, and its rows were in no table. In PostgreSQL the rename waits for the writer.

**Cause.** A write addresses its table by id. Nothing compared the name with the catalog, and the log learns of a drop up to a second late.

**Fix.** `WriteCommitter` checks that the table has the name that the write was bound to, before it sends the write and again once that is
durable. A failed first check applies nothing: a statement or an implicit transaction is bound again, and a block or `COPY` gets `40001`. A failed
second check is `40003`. The first check alone would miss a write that a slow log delays past the whole rotation.

**Cost.** One more look at the catalog version per write, which is a request to the coordinator unless the frontend holds a lease. A write that is
in flight when the coordinators fail is acknowledged only after the election, and gets `40003` after 30 seconds without one. Renaming a table fails its open blocks.

[WRONG-32](wrong-32-write-during-rename.md) replaced the second check of the name by a fence in the log.

**Tests.** `commit_to_dropped_table_is_acknowledged.py` and `write_in_flight_during_table_rotation.py` in `reproductions/clients/`.
