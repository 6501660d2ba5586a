# LOSS-791: a restored broker's new records were skipped

A tester found it.

**Symptom.** A broker started from an older copy of its files and received 100 records. The table got 60, and was `RUNNING`.

**Cause.** The reader replaced a stored leader epoch that was higher than the broker's. An equal epoch showed nothing at all.

**Fix.** A lower epoch stops the table, and so does a [last record](kafka-evidence.md) that differs. The proposed offset is the lowest of the end offset, the start of the
broker's new epoch, and the first record with a later timestamp than all that were read.

The reader also asks the partition's leader, and no longer any broker, for the topic's id. That closes the remainder of [LOSS-17](loss-17-kafka-topic-id.md), which has no test with several brokers.

**Limit.** Without a last record, only the epochs are compared: before the first record after an upgrade or a `RESUME`, and after retention has removed it.

**Tests.** `test_restored_broker_stops_the_table` and `test_running_reader_notices_a_restored_broker` in `tests/kafka/test_broker_faults.py`.
