# PROMISE-29: a pipelined BEGIN refused a role that had regained LOGIN

An independent tester of the batched role checks found it.

**Symptom.** After `NOLOGIN` and `LOGIN` on another frontend, each block of an open session got `42501` if its `BEGIN` was
pipelined, as pgJDBC sends it.

**Cause.** Such a `BEGIN` used the cached roles, and left their update to the next statement. Its refusal skipped that statement.

**Fix.** `Session` defers the update only if the cached roles admit the session.

**Test.** `reproductions/guards/pipelined_begin_refuses_restored_role.py`.
