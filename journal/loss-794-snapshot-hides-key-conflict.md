# LOSS-794: a snapshot hid a key conflict

A tester found it with a real connector.

**Symptom.** Two rows of a source table without a key had one key of the table. The snapshot's second row replaced the first, without a stop. Identical rows of one `COPY` counted as one.

**Cause.** Every row of a snapshot replaced its key's rows, and an event that equals the latest one was a repeat.

**Fix.** Rows of one snapshot coexist, and the conflict is reported at the next check. An equal event that was emitted within 0.2 s is another row, because no connector restarts that fast.
`SourceHistory` now gives a restart a second in the schema without a key; with its microsecond, one of 1,000 seeds reported a false conflict.

**Tests.** `test_snapshot_rows_with_one_key` in `tests/debezium/test_source_evidence.py`, and `test_identical_copied_rows_differ_from_a_repeat` in
`tests/debezium/test_merge_state.py`. A real connector emitted the rows of one `COPY` 0.17 ms apart.
