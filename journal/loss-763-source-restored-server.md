# LOSS-763: a source skipped the transactions of a restored server

A tester found it.

**Symptom.** PostgreSQL started from an older copy and wrote past the replicated position. The table kept lost rows and missed new ones.

**Cause.** The stream started at the stored position, so the server skipped the transactions that differed.

**Fix.** `HistoryCheck` verifies the stream from the slot's position on, and stops the source at a difference. See [source-continuity.md](source-continuity.md).

**Test.** `test_restored_server_stops_the_source` in `tests/sources/test_continuity.py`.

**Cost.** After a restart of PostgreSQL, the transactions since its slot was last saved are sent again.
