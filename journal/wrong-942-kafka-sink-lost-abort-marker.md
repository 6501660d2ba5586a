# WRONG-942: a Kafka sink repeats records after a partition has lost an abort marker (open)

Found by a tester.

**Symptom.** A sink aborts a transaction, and the partition then loses its last batch, the abort marker, as after a power loss. The sink continues and is `RUNNING`.
A `read_committed` consumer receives the ids 0, 1, 1, 2 and 3.

**Cause.** Without its marker, the transaction is open in the partition, and the next commit of the same producer id includes it. `DeliveredRecords.verifyPosition` looks for
an open transaction only if the last stable offset is below the stored position, and this one starts after that position. A partition without a position is not verified.

**Test.** `tests/sinks/test_lost_abort_marker.py`.
