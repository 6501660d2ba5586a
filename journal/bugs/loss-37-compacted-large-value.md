# LOSS-37: compaction left an outdated large value without a report

An independent tester of the clients found it.

**Symptom.** While the reader was behind, Kafka compacted a Debezium event that changed a large value. The key's next event omitted that value, so the row kept the old one.

**Cause.** Compacted offsets counted as harmless for a table with a primary key, which holds only for events with whole rows.

**Fix.** At a gap in a compacted topic, the position stores the partition's current end. Each event before that end that omits a value is reported as `UNVERIFIED`.
So is the deletion of a key change whose creation copies values, which a second tester found unreported.

**Limits.** The topic no longer has the value, so it cannot be recovered. Nor is the removed event's key known, so correct rows are reported too.

**Tests.** `debezium_compacted_key_change_copies_outdated_value.py` and `reproductions/clients/debezium_compaction_keeps_outdated_value.py`.
