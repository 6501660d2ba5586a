# WRONG-4: a catalog change reported 57P03 and was applied

Independent testers of the clients and of the log each found it.

**Symptom.** The coordinator was frozen for 30 seconds during `COMMIT` or a DDL statement. The client got `57P03`,
which means "not applied", and the change took effect when the coordinator resumed.

**Cause.** The coordinator client reports `57P03` for any request without an answer, and nothing translated it.

**Fix.** `UnknownOutcomes` wraps the execution of every statement that can change the catalog or the cluster:
definitions, roles, procedures and a `COMMIT` with definitions. It reports any error of class `08` or `57P` as `40003`.
Translating only the request that carries the change would have missed the later steps, such as the refresh
of the catalog after `CREATE ROLE`, or the removal of a canceled view.

**Cost.** `40003` is also reported if the coordinator fails after a statement is bound and before its change is sent.

**Tests.** `failed_commit_replaces_table.py` in `reproductions/clients/` and in `reproductions/log/`.
