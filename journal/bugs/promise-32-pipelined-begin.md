# PROMISE-32: a pipelined BEGIN admitted a dropped role

A developer found it in a review of docs/security.md, which had gained an exception for it.

**Symptom.** After `DROP ROLE` or `NOLOGIN` on another frontend, a `BEGIN` that was sent with the block's first statement succeeded.
That statement then failed, and left the session in an aborted block.

**Cause.** To save a round trip to the coordinator, such a `BEGIN` used the cached roles.

**Fix.** Its response is withheld until the next statement is bound, which updates the roles. If anything needs the response
earlier, the roles are requested then. A refusal is the error of `BEGIN`, and leaves no block.

**Rejected.** A separate request for each `BEGIN` would add a round trip to every block of a driver, which was one cause of
[PROMISE-2](promise-2-fixes-delay-views-at-full-load.md).

An independent tester of the fix found that a statement which arrived during a slow request shared that request's check.
Only input that precedes the request does now.

**Tests.** `pipelined_begin_admits_dropped_role.py` and `disconnect_check_skips_role_check.py` in `reproductions/guards/`.
