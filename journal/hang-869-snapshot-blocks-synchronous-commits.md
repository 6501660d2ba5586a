# HANG-869: a source's snapshot deadlocks with PostgreSQL's commits

Found by a tester.

**Symptom.** With `synchronous_standby_names = '*'`, PostgreSQL can choose the source as its synchronous standby, although a physical one is connected.
If a write transaction is open during `CREATE TABLE ... FROM`, every later commit of that server waits, also on unpublished tables. The source stays `SNAPSHOTTING` without an error.

**Cause.** `ReplicationTask.applyBatch` confirms no position while a snapshot runs. The snapshot's temporary slot waits for the open transaction, whose commit waits for that confirmation.
Without an open transaction, commits would still wait for the whole snapshot. Nothing checks `sync_state`, and the manual does not mention the setting.

**Fix.** During a snapshot, the stream reports no flushed position, so PostgreSQL chooses another standby. If the setting includes the source, it also confirms positions until the snapshot's slot exists, and repeats a snapshot whose start it has passed.
If the source is the only standby, commits still wait during the copy.

**Cost.** `pg_stat_replication` has no `flush_lsn` during a snapshot.

**Test.** `reproductions/clients/source_snapshot_deadlocks_with_synchronous_commits.py`.
