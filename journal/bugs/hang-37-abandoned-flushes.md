# HANG-37: abandoned FLUSH statements occupied every connection

Found by an independent tester of the fix of HANG-31.

**Symptom.** While a view had no worker, clients of `FLUSH` timed out and reconnected. After 1,000 of them, every login got `53300`.
`SUBSCRIBE`, `CREATE [OR REPLACE] MATERIALIZED VIEW` and a read before a view's first commit kept their connections too.

**Cause.** Only the wait for a rebuild checked the client's socket.

**Fix.** Every cancelable wait goes through `Cancellation`, which now calls `DisconnectDetector` every 200 ms. A disconnect
cancels the statement, except that a new view stays, as in PostgreSQL.

The end of the input is no proof, because a half-closed client still reads. The detector then sends an unchanged ParameterStatus,
as it does when pipelined input fills its buffer. The intervals double, because each probe restarts a client's socket timeout.

**Cost.** A waiting statement reads its socket for 1 ms in every 200 ms. A client that leaves after n seconds of probes is noticed
within n more. A write or catalog change that has been sent cannot be canceled, and keeps its connection until its own timeout of 30 s.
A replacement, backup or restore no longer continues without its client.

**Tests.** `abandoned_flushes_exhaust_connections.py`, `abandoned_statements_keep_connections.py` and
`abandoned_call_keeps_connection.py` in `reproductions/recovery/`.
