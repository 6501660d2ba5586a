# HANG-49: a backlog with unknown schema ids waited 15 s per fetch

An independent tester found it in the fix of LOSS-38. No release has it.

**Symptom.** While another partition received valid records, a backlog with unknown ids advanced by 35 KB/s.

**Cause.** A new record in any partition restarted the timeout of all partitions.

**Fix.** `SchemaTimeout` keeps that state per partition. An id that has timed out also fails at once for 2 minutes, so its new records do not delay a backlog.

**Cost.** Ever different unknown ids need a wait each: see [HANG-52](hang-52-varying-unknown-schema-ids.md).

**Test.** `reproductions/clients/avro_backlog_waits_per_fetch.py`.
