# HANG-865: a source never creates its slot beside long transactions

Found by a tester.

**Symptom.** While overlapping write transactions of 50 s run on any table, a new source stays `FAILING` with "An I/O error occurred while sending to the backend".
PostgreSQL creates a slot for another client in 90 s.

**Cause.** PostgreSQL waits twice for the open transactions. `ReplicationSlot.createSlot` gives up after 60 s, and the next attempt terminates the waiting backend and starts again.

**Fix.** The creation has no timeout. `ConnectionMonitor` asks PostgreSQL about the connection's process instead.

**Cost.** One short connection every 5 s while the creation waits.

**Test.** `reproductions/clients/source_never_creates_slot_beside_long_transactions.py`.
