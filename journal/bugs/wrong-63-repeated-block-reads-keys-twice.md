# WRONG-63: the repeat of a large block read each of its keys twice

An independent tester of transactions found it.

**Symptom.** A block with a write id inserted 600,000 keys and counted the table, on a frontend with a heap of 200 MB. Its repeat counted 1,200,000.

**Cause.** A query hides the stored rows whose keys the transaction inserts. If the `KeyIndex`, with 128 bytes per row, did not fit in memory, it hid none.

**Fix.** Without the index, `SortedKeys` searches a sorted copy of the key columns. This also covers a key that another client has stored.

**Cost.** Each scan of such a block sorts the inserted keys, unless it finds no stored row.

**Test.** `reproductions/clients/repeated_block_reads_keys_twice.py`.
