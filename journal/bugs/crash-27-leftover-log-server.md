# CRASH-27: a log server of a previous cluster stops the only coordinator of a new one

An independent tester of the fix of [WRONG-69](wrong-69-older-copy-with-lower-term.md) found it.

**Symptom.** A new cluster started on the address of an old one, with the same `--cluster-id`. When a paused log server of the old cluster resumed, the new coordinator
stopped, and again at each start. No data was lost. Before that fix, only a restarted server did this.

**Cause.** The server has witnessed an entry that the coordinator lacks. That is also the evidence for an older or emptied directory.

**Rejected.** Ignoring servers that the coordinator does not know would let a copy from before their addition serve older data.

**Fix.** A cluster has a [random id](../feature-versions.md), and the first frame of a connection is refused if the ids differ.

**Limit.** A server that contacts the new coordinator before that has an id, or that never had an id itself, still stops it. The coordinator cannot tell this from the loss of its own directory.

**Tests.** `reproductions/operations/leftover_log_server_halts_coordinator.py` and `tests/upgrades/test_cluster_id.py`.
