# WRONG-942: a Kafka sink repeated records after a partition had lost an abort marker

**Found by** a tester of the fix of [LOSS-820](loss-820-kafka-sink-misses-lost-records.md). The sink's next commit also committed the aborted records.

**Cause.** The sink verified only its last committed record, and the open transaction began after that.

**Fix.** After the fencing, an open transaction of the sink's producer id stops the sink, in any partition that it has not written under the current leader.

**Cost.** One `ListOffsets` request when a writer opens, and two more requests for a partition with an open transaction. A cut-off former leader can show one too; `RESUME` then continues.

**Test.** `tests/sinks/test_lost_abort_marker.py`.
