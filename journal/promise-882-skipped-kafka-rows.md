# PROMISE-882: a table from `backup --skip-kafka-rows` stops instead of reading its topic

**Found by** a tester.

**Symptom.** Both commands say that "the restored table reads what its topic still retains". If Kafka has deleted any record since `CREATE TABLE`, as the retention
of most topics does, the restore succeeds, but the table stays empty and is `STOPPED` with a `GAP`. `ALTER TABLE ... RESUME` continues it.

**Cause**, read from the source. The backup omits the positions, and keeps `KafkaSource.startOffsets`, to which `CREATE TABLE` resolved `'earliest'`. The restore does
not resolve the start again.

**Fix.** The restore advances the start offsets to the topic's oldest records, if the backup has the topic's id and the table would stop. If the brokers do not answer, it warns, and the table stops as before.

**Test.** `reproductions/operations/restore_without_kafka_rows_stops_table.py`.
