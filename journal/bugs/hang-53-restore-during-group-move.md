# HANG-53: a Kafka table that was restored during `add-log-group` stopped at its next malformed record

An independent tester of the operator's tools found it.

If a row partition moved to another log group while `restore` loaded rows, the reader later failed for good with
"producer ... is at sequence 0". The restore stored the producers of a reader's errors in the row partition, and relied on
that being in the group of the error partition, where the reader continues them.

`KafkaService.getProducerPartition` now returns the error partition for every producer but those of rows.

Test: `PartitionWriterTest.producersAreRestoredInThePartitionsThatTheWriterUses`. The tester's script, which pauses a
restore during `add-log-group`, passes too.
