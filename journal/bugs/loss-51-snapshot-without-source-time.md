# LOSS-51: a truncate was misordered with snapshot events without a source time

An independent tester of Kafka input suspected it.

**Symptom.** With several partitions, the rows of a MySQL snapshot whose `source.ts_ms` is 0 survived a later `TRUNCATE`. After a failover,
such a snapshot at a lower binlog position than a truncate was skipped, however much later it was. Neither was reported.

**Cause.** An event with neither a time nor a `file` counted as after every truncate. With a `file`, only the position decided.

**Fix.** Such a snapshot event takes the time at which the connector read it. An event without a position is after a MySQL truncate
only if the connector read it later, because the truncate's own time is the start of its statement.

**Cost.** None.

**Test.** `reproductions/clients/debezium_truncate_keeps_untimed_snapshot.py`.
