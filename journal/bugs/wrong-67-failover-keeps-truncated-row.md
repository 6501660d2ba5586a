# WRONG-67: a MySQL failover kept a truncated row without a report

An independent tester of Kafka input found it.

**Symptom.** A row survived a `TRUNCATE` if the two were read from different binlogs within a minute.

**Cause.** GTIDs were consulted only if the times contradicted the offsets, and a snapshot's row never conflicted ([LOSS-48](loss-48-snapshot-after-truncate.md)).

**Fix.** GTIDs of one server that contradict the offsets of two files are a conflict too. They decide if its clock agrees.

**Cost.** None.

**Open.** If the truncate waited for the change, the clock contradicts the GTIDs, as it does after a reset ([LOSS-45](loss-45-gtid-reset.md)). The row then stays, and the event is `UNVERIFIED`.

**Test.** `reproductions/clients/debezium_failover_keeps_truncated_row.py`. `ChangePositionTest` has the expected failure.

**Closed** by the [merge in the log](../debezium-merge.md), which replaced the mechanism above. GTIDs decide if the clock or the order of emission agrees with them. Otherwise an undecided order stops the table.
