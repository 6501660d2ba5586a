# HANG-774: FLUSH and reads waited for stopped tables and snapshots

A tester found it.

**Symptom.** After `FLUSH`, a read of a view on a stopped table never returned. `FLUSH` also waited for a new view whose snapshot waited for a transaction in PostgreSQL.

**Cause.** The read waited for every view without an error of its own, and `FLUSH` for every first epoch.

**Fix.** The read tries once, and then warns, or fails under `fail_suspended_reads`. `FLUSH` skips views that await a snapshot, and `CREATE MATERIALIZED VIEW` returns at the old commit.

**Test.** `tests/sources/test_staleness.py`.

**Cost.** One more request per `FLUSH` in a cluster with sources.
