# LOSS-38: Avro records were skipped while the schema registry lagged

An independent tester listed it as a lead.

**Symptom.** The registry answered 40403 five times for a new schema. Five valid records were `MALFORMED`, and never read again.

**Cause.** The first such answer counted as final.

**Fix.** `SchemaRegistry` retries for 15 s. It cannot wait forever, because an invalid record can name an id that never exists.

**Cost.** Records with unknown ids pause their reader for 15 s, at most once in 2 minutes.

**Limit.** A record is still `MALFORMED` if the registry denies its schema for longer, or in those 2 minutes.

**Test.** `reproductions/clients/avro_record_skipped_while_registry_lags.py`.
