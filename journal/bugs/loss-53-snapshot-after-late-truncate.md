# LOSS-53: a snapshot row was skipped after a truncate that the connector had read late

An independent tester found it in the fix of LOSS-51, with synthetic events. No release has it.

**Symptom.** A MySQL snapshot event without a binlog position was skipped without a report, although the connector emitted it after the truncate.

**Cause.** Its `source.ts_ms` was compared with the time at which the connector read the truncate. Equal times also counted as before it.

**Fix.** Both times are those of the connector, and a row of the same millisecond is kept.

**Test.** The case `lagging` of `reproductions/clients/debezium_truncate_keeps_untimed_snapshot.py`.
