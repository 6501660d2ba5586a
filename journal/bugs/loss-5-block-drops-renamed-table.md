# LOSS-5: a block's DROP removed a table that had been renamed

**Found by** an independent tester of the clients. Between a block's `DROP TABLE staging` and its `COMMIT`, another session
renamed the table to `live` and wrote to it. All statements succeeded, and `live` was gone.

**Cause.** A catalog change named relations by id, and the coordinator checked only that the ids existed. The same cause
gave [LOSS-6](loss-6-view-bound-during-alter.md), [WRONG-7](wrong-7-view-reads-other-column.md) and
[WRONG-8](wrong-8-replacement-reverts-changes.md).

**Fix.** `ChangeCatalog` and its log entry carry the name and columns of every relation that the statement resolved.
`ClusterState` compares them before it applies any change, and rejects it with `STALE_CATALOG` (`40001`). `Session` then binds a
single statement again; a block fails. The cleanup after a failed replacement has the same precondition, so it cannot drop a
relation that has taken its final name.

**Not chosen.** One expected version for the whole catalog makes N concurrent `CREATE`s take up to N² attempts. A version
per relation also rejects a `CREATE` after a change of a comment or of retention.

**Cost.** `COORDINATOR_STATE` 5. An entry grows by the column names of its relations. A block can get `40001` where PostgreSQL
would make the other session wait.

**Tests.** `reproductions/clients/block_drops_renamed_table.py`; `SchemaChangeTest.blockFailsIfWhatItWasBoundToChanges`, with 13
pairs of a block and a concurrent change.
