# LOSS-38: Avro records were skipped while the schema registry lagged

An independent tester listed it as a lead.

**Symptom.** The registry answered 40403 five times for a new schema. Five valid records were `MALFORMED`, and never read again.

**Cause.** The first such answer counted as final.

**Fix.** `SchemaTimeout` retries for 15 s. A producer registers a schema before it sends a record, so that wait also counts for all records
below the partitions' end offsets at its start. A later record gets a wait of its own, unless its own id has just timed out ([HANG-49](hang-49-avro-wait-per-fetch.md)).

**Failed attempt.** After a timeout, unknown ids failed at once for 2 minutes. One invalid record then lost the valid ones of a briefly lagging registry.

**Cost.** While records with ever different unknown ids keep arriving, their reader advances only every 15 s.

**Final fix.** A lagging registry and an id that never exists give the same answers for any finite time, so any timeout loses records.
`SchemaTimeout` is deleted. The partition [stops](../kafka-stops.md) before the record, and continues by itself when the schema arrives.

**Tests.** In `reproductions/clients`: `avro_record_skipped_while_registry_lags.py` and `avro_record_skipped_after_unknown_schema_id.py`.
The final fix has `avro_record_skipped_after_long_registry_lag.py`, and `tests/kafka/test_stops.py`.
