# SECURITY-706: a role read a row that its batch's view excludes

A tester of the clients showed it.

**Symptom.** After `CREATE OR REPLACE VIEW` (narrower) and `INSERT` in one query, a polling reader saw 200 of 200 excluded rows.

**Cause.** The writes committed before the definitions. With that order reversed, the reader still saw 15 of 200: its query had bound the old view before the publication, and read the table after the write.

**Fix.** `RestrictedViews` makes writes follow the publication if a replaced or dropped view that another role can read depends on their table. A query through a granted plain view checks the catalog
again after it has read, and runs again if the view has changed.

**Remaining.** A materialized view that is replaced after its batch's writes needs them first, so its old query can show them until the switch.

**Cost.** One more request to the coordinator for each query through a plain view with grants.

**Test.** `test_reader_never_sees_a_row_that_the_narrowed_view_excludes`.
