# LOSS-50: a change that was skipped when read again after a truncate had no report

An independent tester of Kafka input found it.

**Symptom.** The skipped change of [LOSS-41](loss-41-replica-binlog-after-truncate.md) was not `UNVERIFIED` if its partition had an error at a later offset.

**Cause.** Reports below the latest reported offset are dropped as repeats, also after a truncate has rewound the partition.

**Fix.** Such a report is stored by a producer for its partition and truncate.

**Cost.** Only the first such record of a partition is reported for each truncate. A restart can repeat that report once.

**Test.** `reproductions/clients/debezium_rewind_drops_order_report.py`.
