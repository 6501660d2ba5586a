# LOSS-52: a Debezium key change lost its row across `ADD COLUMN`

An independent tester of the clients found it.

If the creation of a key change omitted a large value and was over 5 s late, and a column was added after the deletion
was stored, the creation was `MALFORMED`, and the table had the row under neither key. The deletion stores a hash of the
old row. The creation found that row in the log with the new column, so the hash differed.

`StoredRows.findDeletedRow` now also compares the hash at each earlier width of the table. The stored format is unchanged.

Test: `MissingRecordsTest.keyChangeKeepsOmittedValueIfColumnsChangeBeforeItsCreation`.
