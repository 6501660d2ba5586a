# HANG-866: a source's snapshot waits on a dropped connection

Found by a tester.

**Symptom.** A firewall drops the packets of the snapshot's connection, which is idle while PostgreSQL waits for an open transaction. The source stays `SNAPSHOTTING` without an error,
although its backend is gone and new connections work. Queries on the table wait. The test observes this for 120 s.

**Cause.** The connection of `SnapshotCopy` has no timeout, and `ReplicationTask.checkSlot` checks only the stream's backend. Only TCP keepalive ends the wait, by default after two hours.
Meanwhile the source confirms no position, so PostgreSQL keeps its write-ahead log.

**Fix.** `ConnectionMonitor` aborts the connection once its process is gone, or has waited 30 s for a client that also waits. The snapshot is then repeated.

**Cost.** One short connection every 5 s while a snapshot waits.

**Test.** `reproductions/clients/source_snapshot_hangs_on_dropped_connection.py`.
