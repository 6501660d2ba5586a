# LOSS-48: a new snapshot within a minute of a truncate is skipped

An independent tester of Kafka input found it.

**Symptom.** After a failover or `RESET MASTER`, Debezium took a snapshot at a lower log position than a recent `TRUNCATE`. A table with several partitions skipped its rows without a report.

**Cause.** Only events with a `server_id` could conflict with a truncate. MySQL's snapshot events have 0, and PostgreSQL's events have none.

**Fix.** A MySQL snapshot event that is over a second away from the truncate follows the rule for two servers: the times decide, and it is `UNVERIFIED`.

**Cost.** Each such row is reported.

**Open.** PostgreSQL's rows are still skipped, but reported as `UNVERIFIED`. A snapshot just before the truncate, by a connector whose clock is ahead, has the same positions and times, so letting the times decide would keep truncated rows.

**Tests.** In `reproductions/clients`: `debezium_failover_keeps_truncated_row.py`. `debezium_postgres_snapshot_after_truncate_is_skipped.py` is the expected failure.

**Closed** by the [merge in the log](../debezium-merge.md), which replaced the mechanism above. A snapshot row that is later by both times is applied, whatever its offset.
