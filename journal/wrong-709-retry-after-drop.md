# WRONG-709: a retry is stored again after its table was renamed, dropped and created again (open)

It is the remainder of [WRONG-32](wrong-32-write-during-rename.md). A tester of the clients showed it.

**Cause.** The log drops a table's write ids with the table.

**Not built.** The log could keep the ids and digests of a dropped table that has a write fence. The catalog has no former names, so a frontend would have to ask every log group before the first
write with an id to any table, and one failed group would stop those writes. A fix first needs the catalog to record which table had a name before. It must also keep jobs working that load each new staging table with one fixed id.

**Test.** `test_retry_after_the_drop_of_a_renamed_table_is_refused` is the expected failure.
