# PROMISE-32: a pipelined BEGIN admitted a dropped role

A developer found it in a review of docs/security.md, which had gained an exception for it.

**Symptom.** After `DROP ROLE` or `NOLOGIN` on another frontend, a `BEGIN` that was sent with the block's first statement succeeded.
That statement then failed, and left the session in an aborted block.

**Cause.** To save a round trip to the coordinator, such a `BEGIN` used the cached roles.

**Fix.** Its response is withheld until the next statement is bound, which updates the roles. If anything needs the response
earlier, the roles are requested then. A refusal is the error of `BEGIN`, and leaves no block.

**Failed attempt.** A separate request for each `BEGIN` raised the benchmark's median read latency from 8 ms to 23 ms, and the p99 of its
staleness from 0.7 s to 4.5 s (one run each, 1,000 reads per second on three cores).

**Test.** `reproductions/guards/pipelined_begin_admits_dropped_role.py`.
