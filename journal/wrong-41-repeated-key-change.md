# WRONG-41: a repeated Debezium key change copies the value of another row

An independent tester of the fix of [LOSS-22](loss-22-debezium-key-change.md) found it. Before that fix, each such change lost its row, as `MALFORMED`.

**Symptom.** Debezium repeated a swap or shift of keys, as it does after a crash. Rows got each other's omitted large values without a report, or were lost.

**Cause.** The creation copies from the row that one of its keys has now, which a later change has replaced.

**Fix, in part.** `KeyChangeCache` keeps the old row of each change by its keys and source position, and a repeat uses that row.

**Rejected.** Skipping events at or before the latest position would lose changes: PostgreSQL sends transactions in commit order, so `lsn` also decreases without a repeat.

**Open.** The cache has the latest 8 MiB of rows, and is lost when the reader restarts or the garbage collector clears it. A complete fix stores a source position with each row.
`REPLICA IDENTITY FULL` avoids the bug.

**Tests.** In `reproductions/clients/`: `debezium_repeated_key_change_copies_other_row.py`, and the expected failure `debezium_repeats_key_swap_after_reader_restart.py`.
