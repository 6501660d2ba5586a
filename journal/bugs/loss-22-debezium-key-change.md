# LOSS-22: a Debezium key change lost its row

Found in the project's own documents, which admitted it.

**Symptom.** After an `UPDATE` of the primary key of a row with an unchanged large value, the table had neither the old nor the new row.

**Cause.** Debezium sends a deletion and a creation, often to different partitions. The creation has a placeholder for the value.

**Fix.** `KeyChangeSequencer` pairs the events by the headers `__debezium.newkey` and `__debezium.oldkey`. Each partition waits at its event
for the other. The creation then takes the values from the stored old row, and is stored first, so a failure loses nothing.
An event whose counterpart is not in the topic continues after 5 s; a late creation finds the deleted row in the table's log, by the offset and
row hash that the deletion has stored with its position. A creation without its deletion copies the current row and is reported as `UNVERIFIED`,
because an update of the old key can be late too. A late deletion then copies the values again.
A creation without a header is paired with a deletion that directly precedes it.

**Rejected.** Copying the row at the deletion would restore a row whose creation and later deletion were already read. Searching the topic for
the value fails after Kafka's retention.

**Limits.** The creation is still `MALFORMED` if the row exceeds 32 MiB, if headers were removed and the partitions differ, or if it is late
and the log was compacted or restored from a backup meanwhile. So is a repeat that is older than the reader's history ([WRONG-41](wrong-41-repeated-key-change.md)).
An `UNVERIFIED` row is not corrected after a restart of the reader. Every such case is reported, and `REPLICA IDENTITY FULL` avoids all of them.

**Not attempted.** Without headers, a key change's deletion looks like any other. Pairing across partitions would need the row of every deletion, and so a lookup
for each. After a compaction or a restore, the omitted value is in neither the table nor the event; a fix would have to store whole rows with the position.

**Cost.** Two dry runs and up to two rounds of writes per key change that omits a value. One more write per poll that ends with a deletion.

**Tests.** `reproductions/clients/debezium_key_change_loses_row.py` and `debezium_key_change_misses_late_update.py`; in `MissingRecordsTest`, `keyChangesKeepOmittedValuesThroughReusedKeysAndAFailure`
and `keyChangeKeepsOmittedValueIfOneEventIsLate`.

**Expected failures.** `reproductions/clients/debezium_key_change_without_headers_loses_row.py` and `reproductions/operations/backup_within_key_change_loses_row.py`.
A row over 32 MiB and a compacted log have no script.

**Closed** by the [merge in the log](../debezium-merge.md), which replaced the mechanism above. The deleted row is stored under the LSN that both events share, so headers, delays, restarts and backups no longer matter.
