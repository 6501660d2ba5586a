# LOSS-820: a Kafka sink continued after its topic had lost committed records

**Found by** a tester, who truncated a partition's segment while the broker was down. The topic had the ids 1 and 3, and the sink was `RUNNING`.

**Cause.** The sink compared only the topic id and its progress, which is in another partition. Nothing recorded what it had produced.

**Fix.** `DeliveredRecords`. A partition loses only a suffix, and only at a change of its leader epoch. A writer commits only under the leader epochs of its start,
and stores the end offset and leader epoch of each partition in the group's offsets. The next writer has the new leader validate them, as a consumer does,
and reads the last record as `read_committed`, because a loss can take only the commit marker. The format of the metadata is unchanged, so both releases read it.

| Option | Why not |
|---|---|
| Compare end offsets | Another producer of the topic fills the gap |
| Read the last records before each commit | Fetches a batch per partition and transaction, and compaction looks like a loss |
| Store a checksum of the last record | The same with compaction; and the earlier release refuses a longer metadata text |
| The producer's state in the partition | Expires after a day, and the producer id changes |

The first version missed a lost abort marker ([WRONG-942](wrong-942-kafka-sink-lost-abort-marker.md)).

**Limits.** A position of `4c728174` has no offsets, so a partition is covered from its first record after the upgrade. If the group loses its last commit, the
topic keeps it, and the sink's frontend fails within the second before the coordinators store that progress, the transaction is repeated. That was not tried.

**Cost.** One `ListOffsets` request before each commit and every 2 s. A change of a leader aborts one transaction. The CPU times are in [sink-verification.md](sink-verification.md).

**Tests.** `tests/sinks/test_lost_records.py`, `test_upgrade.py`.
