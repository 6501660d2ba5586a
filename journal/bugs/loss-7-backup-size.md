# LOSS-7: large tables could not be backed up or restored

## Symptom

An independent tester of the operator's tools found three cases. A keyed table beyond one statement's memory failed
the whole backup. A backup of 1,000 rows of 100 kB succeeded, and the same cluster could not restore it. Nodes with
little memory could not restore even narrow tables. The documents also admitted that a compaction could fail a backup.

## Cause

The backup summed a keyed table's log in memory, and saved 4,096 rows per record, whatever their size. The restore
wrote at least one record per statement, and otherwise a fixed 16 MiB.

## Fix

- The backup streams the log. `ChangeWindow` cancels the versions that it sees within 64 MiB, and saves the others with a
  new `SavedDeletions` record. Several passes over key ranges would give a smaller file, but read the log once per pass.
- `RowLoader` splits records of any size by their real bytes, and halves a statement that the log refuses with `53200`.
  That also restores the backups of earlier releases.
- A backup or query renews a request (`RetainRows`) that keeps a compaction from deleting what it reads.

## Cost

`BACKUP` 4 has the new record. The backup of a large, updated table can contain replaced rows, up to the size of its log.
Rows before a base stay on disk at least 4 s longer.

## Tests

`large_keyed_table_blocks_backup.py`, `restore_wide_keyed_table.py`, `restore_exceeds_memory_of_small_nodes.py`,
`backup_of_updated_keyed_table.py`, `second_release_keyed_tables.py` and `KeyedRecoveryTest.keepsReplacedRowsForAReader`.
