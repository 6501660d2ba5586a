# CRASH-5: a log server with little memory could not restart

An independent tester of the log reproduced it. [HANG-6](hang-6-compaction.md) covers the other half, large statements on smaller followers.

**Symptom.** With `--memory` of 128 MB and 60 MB of small statements since the last snapshot, a server ran out of memory at every start, alone or in a group.

**Cause.** A single server read its whole journal, copied every entry, and read the whole last segment of each partition. In a
group, Ratis cached three segments of 16 MiB, and 32 MiB of entries could be queued, whatever the heap. In both, the replay queued blocks
faster than the disk took them.

**Fix.** The journal is verified frame by frame, and then replayed 1 MiB at a time. Segments are verified frame by frame. A replay
waits for the blocks that are not written yet. Raft's segments and queue take at most a 32nd of the heap each.

**Cost.** A start reads the journal twice. Raft segments that exist keep their size until the next snapshot.

**Test.** `reproductions/log/small_log_server_cannot_restart.py`.
