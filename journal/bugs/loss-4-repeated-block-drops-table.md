# LOSS-4: a repeated block dropped its table again

An independent tester of the clients found it.

**Symptom.** Repeating the write id of a block that drops, creates and fills a table removed the rows that
others had written since the original.

**Cause.** The log keeps write ids by table id, and each run of the block creates a table with a new id.

**Fix.** `COMMIT` first looks the id up in the table that has the new table's name. If that table has the id, nothing
changes and the original position is reported; if it has a later one, the block is refused with `22023`.
Copying all ids of the dropped table to the new one was rejected: a producer that starts again at 1 with a new
table would have its first write discarded.

**Cost.** One more request to the log in the `COMMIT` of such a block with a write id.

**Tests.** `reproductions/clients/repeated_write_id_drops_table.py`;
`ClientCompatibilityTest.repeatedOrOlderBlockThatReplacesItsTableChangesNothing`.
