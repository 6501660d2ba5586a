# WRONG-32: a retry with a write id was stored twice during a table rotation

An independent tester of the fix of [LOSS-24](loss-24-commit-to-dropped-table.md) found it.

**Symptom.** Without any fault, a write that raced `ALTER TABLE ... RENAME` got `40003`, although it was stored. Its retry went
to the new table of that name, which did not know the write id.

**Cause.** The frontend could not tell whether the write had preceded the first read of the renamed table.

**Fix.** Each rename raises the table's `renameCount`. Before a log client first writes or queries a table with a new count, it commits
that count in each of the table's log groups, and waits for the statements in progress (`FenceWrites`). The log refuses a new
statement with a lower count, which the frontend binds again, but still answers a repeat. The fence moves with a partition.
An applied write has therefore preceded every use of the new name, and is acknowledged. Only a write whose table was dropped
without such a fence reports `40003`.

**Rejected.** A fence in the `ALTER` would let other sessions read the new name before it, and would make renames depend on the log.
Passing write ids on to the next table of the name would discard a new staging table's load that uses the same id.

**A retry after the rotation.** A client that lost its response and retried after a rotation still wrote both tables. This was first
judged impossible to fix, because a job that creates `staging`, loads it with a fixed id and renames it sends the same statements in
each run. The difference is who created the table. `RenamedTableWrites` now refuses an id and [digest](../write-id-digests.md) that a
renamed table has, unless the connection created the target. The digest includes the table's name, so the catalog needs no former names.
The ids of a dropped table are gone, like its rows.

**Cost.** One log entry per group and rename, and one round trip per log client. A write no longer waits over a second for a failed coordinator.

**Tests.** `reproductions/clients/write_id_retry_during_rename.py` and `write_id_retry_after_rotation.py`; `tests/write_ids/`;
`PartitionHandoverTest.writesWithPreviousTableNamePrecedeFirstReadOrAreRefused`.
