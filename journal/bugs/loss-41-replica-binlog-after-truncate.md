# LOSS-41: changes from a replica's binlog were skipped after a truncate

An independent tester of Kafka input found it.

**Symptom.** A connector that was behind at a failover lost the changes within a minute of a `TRUNCATE`, without a report.

**Cause.** A change keeps its `server_id` in a replica's binlog, so the fix of LOSS-39 compared the offsets of two binlogs.

**Fix.** If an event's offset and times disagree on its order with a truncate of the same server, their GTIDs decide. A transaction keeps its GTID
in a replica, and Debezium needs GTIDs to continue at another server. Without them, or between two servers, the event is `UNVERIFIED`.
The times then decide if the servers differ, or if the files differ and one event was made after the connector read the other.

**Rejected.** Ordering by GTID alone: Group Replication assigns them from blocks, which it reuses after a change of the group.

**Cost.** A stored position has two added components. Without GTIDs, a real repeat from the truncate's second is reported too.

**Open.** Without GTIDs, no fix is possible. A later change at a lower offset of an equally named binlog has the same fields as the repeat of a change that the
truncate waited for, if the source's clock is ahead of the connector's. It is skipped, and reported.

**Tests.** In `reproductions/clients`: `debezium_gtid_orders_failover_with_truncate.py` and `debezium_replica_binlog_after_truncate_loses_changes.py`.
`debezium_equal_binlog_number_after_truncate_loses_changes.py` is the expected failure of the skipped case.

**Closed** by the [merge in the log](../debezium-merge.md), which replaced the mechanism above. A change that is later by both times is applied, whatever its offset. Where the evidence is undecided, the table stops.
