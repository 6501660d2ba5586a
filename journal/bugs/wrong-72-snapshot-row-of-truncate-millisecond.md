# WRONG-72: a snapshot row survives a truncate of the same millisecond

An independent tester found it in the fix of [LOSS-53](loss-53-snapshot-after-late-truncate.md), with synthetic events.

**Symptom.** With several partitions, a MySQL snapshot row without a binlog position stays after a later truncate that has the same `ts_ms`. Nothing is reported.

**Cause.** Only the connector's times order the two events. A tie keeps the row, because deleting it lost rows in LOSS-53.

**Not attempted.** The tie could be reported as `UNVERIFIED`. A `source.ts_ms` before the truncate could decide it, but a stored position has no field for that time.

**Test.** `reproductions/clients/debezium_snapshot_row_of_truncate_millisecond_survives.py` is an expected failure.

**Closed** by the [merge in the log](../debezium-merge.md), which replaced the mechanism above. A tie is broken by finer times, the source time and the offset in one partition. A remaining one stops the table.
