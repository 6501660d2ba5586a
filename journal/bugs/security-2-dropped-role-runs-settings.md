# SECURITY-2: a dropped role still ran SET, SHOW and BEGIN

An independent tester of the guards found it.

**Symptom.** After `DROP ROLE`, the role's session on another frontend still ran these statements.

**Cause.** They were authorized against the frontend's cached catalog, which only other statements refreshed.

**Fix.** Every statement checks the catalog version first. A statement that affects only its own session waits at
most a second for that, and then uses the cached roles. Failing instead would stop `SET`, `ROLLBACK` and
`SHOW termflow.last_write` during every coordinator outage, and these statements read and change nothing in the cluster.

**Cost.** One request to the coordinator per such statement, unless the frontend holds a lease. Without a
coordinator, each takes a second.

**Test.** `reproductions/guards/dropped_role_runs_settings_statements.py`.
