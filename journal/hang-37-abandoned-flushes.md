# HANG-37: abandoned FLUSH statements occupy every connection

Found by an independent tester of the fix of HANG-31.

While a view has no worker, `FLUSH` waits, and does not notice that its client has disconnected. After 1,000 such clients,
every login gets `53300`. From the code, a read that waits for a view's first commit or replacement does the same.

No fix has been tried. These waits are single calls to the coordinator, which would have to poll `ClientChannel.isDisconnected`.

Test: `reproductions/recovery/abandoned_flushes_exhaust_connections.py`, an expected failure.
