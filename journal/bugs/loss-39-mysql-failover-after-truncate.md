# LOSS-39: MySQL changes were skipped after a truncate and a failover

An independent tester of the connectors found it.

**Symptom.** With several partitions, the changes on a promoted replica were skipped without a report, for up to a minute after a `TRUNCATE`.

**Cause.** Each server numbers its own binlog files, so the changes seemed to precede the truncate.

**Fix.** Events with different `server_id`s are ordered by time, if the source's time and the connector's agree.

**Limit.** If the replica's clock still shows a time before the truncate, the offsets decide, and each skipped event is `UNVERIFIED`.

**Test.** `reproductions/clients/debezium_failover_after_truncate_loses_changes.py`.
