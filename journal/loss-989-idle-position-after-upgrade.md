# LOSS-989: an idle partition stays unprotected after finalize-upgrade

Found by a tester.

**Symptom.** A partition that `4c728174` has read gets no record after the upgrade. Its broker starts from an older copy, reaches the same leader epoch, and grows past the position.
The table skips the records at the reused offsets, and is `RUNNING`. The journal of [LOSS-791](loss-791-restored-broker-skips-records.md) names this limit, but the manual ends it with `finalize-upgrade`.

**Cause.** Only a new record sets `ReadPosition.lastRecord`. No session reads the record before a position that lacks one.

**Test.** `test_restored_broker_after_finalization` in `tests/kafka/test_restore_after_upgrade.py`. With one record after the finalization, the table stops as `TRUNCATED`.
