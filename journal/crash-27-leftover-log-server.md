# CRASH-27: a log server of a previous cluster stops the only coordinator of a new one (open)

An independent tester of the fix of [WRONG-69](wrong-69-older-copy-with-lower-term.md) found it.

**Symptom.** A new cluster started on the address of an old one, with the same `--cluster-id`. When a paused log server of the old cluster resumed, the new coordinator
stopped, and again at each start. No data was lost. Before that fix, only a restarted server did this.

**Cause.** The server has witnessed an entry that the coordinator lacks. That is also the evidence for an older or emptied directory.

**Rejected.** Ignoring servers that the coordinator does not know would let a copy from before their addition serve older data.

**Workaround.** Stop that server, as the error says, or give each cluster its own `--cluster-id`.

**Test.** `reproductions/operations/leftover_log_server_halts_coordinator.py` is an expected failure.
