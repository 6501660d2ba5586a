# LOSS-802: an old Avro record was skipped without waiting for its schema

An audit of the records found this remainder of LOSS-38.

**Symptom.** With `on_error = 'skip'`, one answer of a lagging registry skipped a valid record that was 15 s old.

**Cause.** The record's age counted as waiting, although the registry had been asked only once.

**Fix.** The reader asks for 15 s. That wait covers the records that the partition has at its start, so a backlog of invalid ids waits once.

**Limit.** A registry that lacks a schema for longer still loses the record to `termflow.kafka_errors`. It answers as for an invalid id, which the option must skip. The default stops instead.

**Test.** `test_old_record_waits_for_its_schema_although_the_table_skips_errors` in `tests/kafka/test_stops.py`.
