# LOSS-31: a Debezium truncate removed later changes without a report

A review of the fix of WRONG-15 listed both cases as leads.

**Symptom.** With several partitions, a MySQL `TRUNCATE` that had waited over a minute for its lock kept earlier rows, and an insert that had
waited for the truncate was skipped. If Kafka had deleted the changes that a truncate must read again, their rows were missing without a `GAP`.

**Cause.** Times that differ by over a minute override log positions, but a binlog has a statement's start and not its commit.
The rewind began at the oldest retained offset, whatever preceded it.

**Fix.** A binlog event's time is the range from its start until the connector read it, and only distant ranges override positions.
A reader samples its partitions' latest source position by offset. A truncate rewinds to the last sample before it, and reports a `GAP`
if Kafka has deleted that offset.

**Cost.** Samples are sparse and are not stored, so a `GAP` can be reported although nothing is missing.

**Tests.** In `MissingRecordsTest`: `mysqlStatementsThatWaitedForALockKeepTheirBinlogOrder` and `truncateReportsOnlyLaterChangesThatKafkaHasDeleted`.
