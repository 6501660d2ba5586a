# WRONG-45: a Debezium update of the table's key kept the old row

An independent tester of the clients found it.

**Symptom.** The source table had no primary key, or another one than the Termflow table. After an `UPDATE` of the Termflow key, the table had both rows.

**Cause.** Debezium then sends one update with both keys, and the reader ignored its `before`.

**Fix.** Such an update also deletes the old key. `KeyUpdateTracker` remembers which row has moved to each of the latest 30,000 keys, so that
a statement that swaps or shifts keys does not delete that row.

**Limit.** While such a statement has two rows with one key, the source violates the table's primary key. A reader that restarts at that point
deletes the moved row. So does any reader if the two rows are equal and have no record key.

**Test.** `reproductions/clients/debezium_update_of_key_keeps_old_row.py`.
