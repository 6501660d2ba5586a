# WRONG-17: duplicate keys and cursors under savepoints

An independent tester of the clients found both.

**Symptoms.** In a block, an `INSERT` of an existing key succeeded, a query saw the key twice, and `COMMIT` failed, so no savepoint
could undo it. An error under a savepoint closed cursors that were older, and `ROLLBACK TO` left newer ones open with rolled-back rows.

**Causes.** A plain `INSERT` had no dry run. Every error closed all portals, and `ROLLBACK TO` closed none.

**Fix.** `INSERT` and `COPY` into a table with a primary key are checked by a dry run, which the statements of a pipeline share. It contains
only what earlier statements do to the same keys (`KeySteps`). For a table that the block has created, the frontend's key index decides. A query hides a
stored row whose key the block inserts, which a concurrent writer or the original of a repeat can cause. A portal records how many
savepoints preceded it.

**Cost.** One durable write per round trip of such inserts, whose rows are sent to the log twice. In one run each on a shared machine, with other changes between the two builds, a batch of 20,000 rows in a block took 1.0 s instead of 0.3 s, and a `COPY` of 300,000 rows 2.0 s instead of 0.8 s. A row sent by itself costs as much as in autocommit mode. The key index takes 128 bytes per row of
the block once a second dry run needs it; if it does not fit, dry runs repeat the whole block, and duplicates in a new table fail at `COMMIT`.

**Tests.** `savepoint_cannot_undo_duplicate_key.py`, `savepoint_rollback_closes_cursor.py` and `random_batches_match_postgres.py` in
`reproductions/clients/`; `TransactionTest`.
