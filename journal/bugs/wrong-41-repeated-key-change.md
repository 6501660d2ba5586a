# WRONG-41: a repeated Debezium key change copied the value of another row

An independent tester of the fix of [LOSS-22](loss-22-debezium-key-change.md) found it. Before that fix, each such change lost its row, as `MALFORMED`.

**Symptom.** Debezium repeated a swap or shift of keys, as it does after a crash. Rows got each other's omitted large values without a report, or were lost.

**Cause.** The creation copied from the row that one of its keys had at that time, which a later change had replaced.

**Fix.** Each partition's position stores a `KeyChangeHistory`: the key hash and source position of its latest creations that omit values.
`RepeatFilter` skips the repeat of such a creation and of its key's earlier events, so the row stays as it is. The history records up to which
position it has evicted entries. A creation at or before that position never copies: it keeps the values of its key's row, or is `MALFORMED`.

**Failed attempt.** A cache of the old rows was lost with its reader, and then the wrong row was copied again.

**Rejected.** Skipping events at or before the latest position would lose changes: PostgreSQL sends transactions in commit order, so `lsn` also decreases without a repeat.
A hidden column with each row's position has no bound, but existing tables and backups lack it.

**Cost.** For an hour after key changes, each write of their partition has up to 256 entries. A repeat beyond the history is a reported case of LOSS-22.

**Tests.** In `reproductions/clients/`: `debezium_repeated_key_change_copies_other_row.py`, `debezium_repeats_key_swap_after_reader_restart.py`
and `debezium_random_repeats_change_values.py`.
