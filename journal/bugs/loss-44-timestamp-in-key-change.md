# LOSS-44: a Debezium key change lost its row if the key had a timestamp

A developer found it while checking Debezium with Avro.

**Symptom.** With a `timestamp(6)` in the key, a key change across partitions that omitted a large value was `MALFORMED`, and the table had neither row.

**Cause.** Kafka Connect's default header converter writes no schema. The other key's microseconds were read as milliseconds, so the two events were not paired.

**Fix.** A header's temporal fields have the types that the event's own schema gives them, in JSON and in Avro.

**Cost.** Each event of a key change is parsed once more.

**Test.** `reproductions/clients/debezium_key_change_with_timestamp_loses_row.py`.
