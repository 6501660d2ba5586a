# WRONG-15: a Debezium truncate kept its rows, or was visible in part

Found by an independent tester of the clients.

## Several partitions

The event was reported as `MALFORMED`, and the table kept every row, because Kafka does not order it with the other
partitions. The events' positions in the source database do: a truncate locks its table, so every other change of that
table is entirely before or after it. `DebeziumTruncate` has the steps.

Rows do not store their position, so a partition whose later changes were deleted with the rest is read again from its
start. That costs a scan of the partition for such a truncate. All partitions of a Debezium table now have one reader,
because a second one's writes would keep failing the first one's conditional writes; its rate was not measured.

Log positions restart when the source database is replaced, and a stored truncate would then skip all new events. Commit
times that differ by over a minute therefore take precedence.

The first fix counted an event without a position as after every truncate. An independent tester of that fix showed that
the rows of an incremental snapshot, whose `lsn` is null, then came back. Such an event is now ordered by its time
(`debezium_truncate_keeps_snapshot_rows.py`).

Tests: `reproductions/clients/debezium_truncate_keeps_rows.py`, and
`MissingRecordsTest.truncateDeletesExactlyTheEarlierChangesOfAllPartitions`.

## Visible in part

`TruncateRows` deleted 4 MiB per statement, because a statement's rows had to fit in the log server's memory. It now
streams the retractions to row files as a compaction does, and one entry commits them with an empty base.
`KeyedTableTest.truncationOfATableBeyondItsMemoryIsOneStatement` replaces the test of the steps.

Test: `reproductions/clients/debezium_truncate_is_partial.py`.
