# LOSS-862: a Kafka table skips records after an unclean election

Found by a tester.

**Symptom.** A leader dies with an unreplicated tail, and the table reads from its successor. That one dies too, and the first returns by an unclean election.
If its tail extends beyond the table's position, the table keeps the lost records and skips those that now have their offsets. It does not stop as `TRUNCATED`, and `kafka_errors` is empty.

**Cause.** The reader leaves the validation of its position to Kafka's consumer. Asked for the end of epoch 1, the broker answers with epoch 0 and that epoch's end.
The consumer compares only that offset with the position, and ignores that the broker lacks epoch 1. `ReadPosition.findFirstLostOffset` handles a lower epoch,
but runs only after the consumer has reported a truncation.

**Fix.** The reader compares its [last record](kafka-evidence.md) after each new connection. A position without one stops at a record whose epoch is lower than that of the records before it.

**Test.** `reproductions/clients/kafka_unclean_election_with_longer_log_skips_records.py`.
