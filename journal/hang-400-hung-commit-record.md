# HANG-400: a leader whose disk hung during a commit never resigned

**Symptom.** `hung_leader_disk_blocks_large_writes.py` failed once, with no write for 15 s and no election. Under continuous writes,
a loop that hung the leader's disk at random times stalled in its second and fourth round.

**Cause.** The fix of LOSS-12 writes the position of each committed entry before that is applied. If the disk hangs there, the leader has
synced everything that its followers have, and appends no further entry while one is in flight. So the comparison of synced entries shows no lag.

**Wrong guess.** A lock that the marker's thread held could have blocked the monitors. A thread dump showed them running.

**Fix.** A leader also resigns if those writes have blocked for 1 s. Comparing the applied index was rejected, because a snapshot or a large entry delays that without a fault.

**Test.** `tests/durability/test_hung_commit_record.py`, for the log and the coordinators.
