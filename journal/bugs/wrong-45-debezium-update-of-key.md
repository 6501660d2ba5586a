# WRONG-45: a Debezium update of the table's key kept the old row

An independent tester of the clients found it.

**Symptom.** The source table had no primary key, or another one than the Termflow table. After an `UPDATE` of the Termflow key, the table had both rows.

**Cause.** Debezium then sends one update with both keys, and the reader ignored its `before`.

**Fix.** Such an update also deletes the old key. Two rows can share a key within a source transaction, so `SharedKeyTracker` reads the row
that an insert or a key update replaces, stores it with the Kafka position, and restores the remaining row when one of them is removed. A key that
never had a second row is always deleted. Where the events allow two readings, the event is `UNVERIFIED`.
A tombstone after its deletion is skipped, also across a transaction marker. One without its deletion is reported if its record key is not the table's key.

**Failed attempts.** Tracking only moved rows, across transactions, deleted a row that was inserted at the old key, and kept old rows after a change of the key's schema.
Remembering only which row came last to each key ignored deletions after an `ALTER TABLE` within a transaction, as a second tester found, and lost
rows at a restart and when the later row was removed first.

**Cost.** If the record key is not the table's key, each event is parsed twice, and a poll with inserts or key updates waits for the previous write
and for one dry run. Repeated events on reused keys can be reported although the table is right.

**Open.** If Debezium repeats a transaction within which rows shared a key, the table can lack such a row or keep a deleted one. That is reported as
`UNVERIFIED`, unless the repeat starts while the key is shared and the reader no longer knows that: a restarted one knows the latest 256 such keys.
A restart also loses the replaced rows above 128 KiB, with one report for their transaction. The expected failures are
`debezium_repeated_shared_key_loses_row.py` and `debezium_restart_during_large_key_shift_loses_rows.py`. A row whose deletion was compacted away stays, and is reported.

**Not attempted.** A complete fix would store the table by the source's key, which changes its stored format. Skipping all repeats needs a position in commit order,
which `lsn` is not for concurrent transactions.

**Tests.** In `reproductions/clients`: `debezium_random_shared_keys.py`, `debezium_restart_during_key_swap_loses_row.py`, `debezium_rewritten_row_ignores_deletion.py`,
`debezium_separated_tombstone_deletes_other_row.py`, `debezium_migration_ignores_deletion.py`, `debezium_overlapping_keys_lose_row.py`,
`debezium_key_schema_change_keeps_old_row.py`, `debezium_tombstone_of_other_key.py` and `debezium_update_of_key_keeps_old_row.py`.

**Closed** by the [merge in the log](../debezium-merge.md), which replaced the mechanism above. Every source row is stored with its record key, also while another has its key of the table, and repeats are skipped.
