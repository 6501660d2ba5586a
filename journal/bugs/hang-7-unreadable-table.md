# HANG-7: old versions made a keyed table unreadable

## Symptom

An independent tester of the log updated one row of 20 kB 16,000 times. `SELECT` then failed with `53200`. An `UPDATE`
that made a row larger than a message was accepted by a single server, and every `SELECT *` failed, also after the row's deletion.

## Cause

A query summed the whole log in one epoch, and a program frees retracted rows only at an epoch's end. A compaction was due
by the number of changes alone. Nothing limited the size of an updated row.

## Fix

- `QueryRunner.consolidateChanges` ends an epoch whenever a sixteenth of the statement's memory has been retracted. This
  needs nothing from the log, so it also reads tables that are already in that state.
- A compaction is also due by bytes, and after the deletion of a row above the limit.
- No statement makes a row grow beyond 64 MiB. Larger rows that exist can still be changed, and deleted.
- A new leader loads a table that has an oversized row file, and compacts it if that row is gone.
- A fetch that exceeds a message is repeated in parts, by partition, scan and column (`SplittingFetcher`). That reads a row
  above 256 MiB that an earlier release accepted.

## Limits

Such a row must fit the reader's memory, and each read of it first builds the response that is refused.

## Tests

`select_of_updated_row_exceeds_memory.py`, `oversized_row_makes_table_unreadable.py`, `second_release_keyed_tables.py`,
`second_release_oversized_row_is_unreadable.py`,
`ConsolidationTest` and `KeyedRecoveryTest.compactsFewLargeVersions`.
