# LOSS-41: changes from a replica's binlog were skipped after a truncate

An independent tester of Kafka input found it.

**Symptom.** A connector that was behind at a failover lost the changes within a minute of a `TRUNCATE`, without a report.

**Cause.** A change keeps its `server_id` in a replica's binlog, so the fix of LOSS-39 compared the offsets of two binlogs.

**Fix.** An event whose offset and times disagree on its order with the truncate is `UNVERIFIED`. The times decide if the files differ, and one event was made after the connector read the other.

**Cost.** Events do not identify their binlog. Otherwise such a change looks like the repeat of one that the truncate waited for, so it is still skipped, with that report. A real repeat from the truncate's second is reported too.

**Test.** `reproductions/clients/debezium_replica_binlog_after_truncate_loses_changes.py`. `debezium_equal_binlog_number_after_truncate_loses_changes.py` is the expected failure of the skipped case.
