# WRONG-45: a Debezium update of the table's key kept the old row

An independent tester of the clients found it.

**Symptom.** The source table had no primary key, or another one than the Termflow table. After an `UPDATE` of the Termflow key, the table had both rows.

**Cause.** Debezium then sends one update with both keys, and the reader ignored its `before`.

**Fix.** Such an update also deletes the old key. Two rows can share a key within a source transaction, so `KeyUpdateTracker` remembers which row
came last to each of the latest 30,000 keys, and the other row's update or deletion leaves it. A tombstone directly after its deletion is skipped, because
its record key need not be the table's key.

**Failed attempt.** Tracking only moved rows, across transactions, deleted a row that was inserted at the old key, and kept old rows after a change of the key's schema.
Comparing rows across an `ALTER TABLE` within a transaction ignored deletions, as a second tester found. Rows are now compared only under one schema, and only at a key
to which the transaction has inserted or moved a row.

**Open.** If the reader restarts while two rows share a key, one is lost without a report: `reproductions/clients/debezium_restart_during_key_swap_loses_row.py`
is the expected failure. So is one if the earlier row is updated in place meanwhile, or both are equal and have no record key. A tombstone whose
deletion was compacted away is still read as the table's key. A deletion is ignored if its transaction has inserted or moved the row, and then rewritten its
identifying values with an `ALTER TABLE` that the records do not show: `debezium_rewritten_row_ignores_deletion.py` is the expected failure.

**Tests.** `debezium_migration_ignores_deletion.py`, `debezium_overlapping_keys_lose_row.py`, `debezium_key_schema_change_keeps_old_row.py`, `debezium_tombstone_of_other_key.py` and
`reproductions/clients/debezium_update_of_key_keeps_old_row.py`.
