# PROMISE-988: a widened column stops its table once the source's positions have restarted

Found by a tester.

**Symptom.** MySQL starts a new binlog, and the table follows the new snapshot. A later change from `VARCHAR(9)` to `VARCHAR(20)` stops it with "the source has changed the type"
from length 20 to length 9. The manual says that a table reads on through a higher length.

**Cause.** `FieldHistory.recordType` checks both orders if the offsets contradict the times, and every widening is a narrowing in one of them. The events of the old type at the new
positions, in the same partition, show the order, but are not recorded.

**Fix.** If offsets and times contradict each other, the times at which the connector emitted the events decide.

**Test.** `test_widening_after_a_new_snapshot` in `tests/debezium/test_mysql_type_changes.py`.
