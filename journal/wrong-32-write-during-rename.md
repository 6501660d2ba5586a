# WRONG-32: a retry with a write id was stored twice during a table rotation (open)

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

**Limit.** Write ids belong to a table. If a client loses the response to a write and retries after a rotation, it writes another table.
`reproductions/clients/write_id_retry_after_rotation.py` is the expected failure. No rule on the server can close it:
a job that creates `staging`, loads it with a fixed id and renames it to `current` sends the same statements when it runs again, and needs
its rows in the new table. Treating that load as a repeat would publish an empty table, and refusing it would break a working job.

**Cost.** One log entry per group and rename, and one round trip per log client. A write no longer waits over a second for a failed coordinator.

**Tests.** `reproductions/clients/write_id_retry_during_rename.py`;
`PartitionHandoverTest.writesWithPreviousTableNamePrecedeFirstReadOrAreRefused`.
