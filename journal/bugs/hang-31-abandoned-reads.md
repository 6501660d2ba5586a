# HANG-31: abandoned reads occupied every connection during a rebuild

An independent tester of the fix for [PROMISE-3](promise-3-reads-during-rebuild.md) found it. No release has it.

**Symptom.** During a long rebuild, readers timed out and reconnected. After 1,000 reads, every login got `53300`.

**Cause.** `Execution.awaitRebuilds` has no deadline, and did not notice a closed socket.

**Fix.** Each poll reads ahead on the socket, and cancels the statement at the end of the stream. If pipelined input fills the
buffer of 16 KiB, it sends an unchanged ParameterStatus instead, which fails on a closed socket. Sending that in every case was
rejected, because it restarts a client's socket timeout.

[HANG-37](hang-37-abandoned-flushes.md) moved this check into every wait, and made it accept a half-closed connection.

**Test.** `reproductions/recovery/abandoned_reads_exhaust_connections.py`.
