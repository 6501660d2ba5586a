# LOSS-47: a key change lost its row if its header had a decimal in base64

An independent tester found it in a review of the fix of LOSS-44.

**Symptom.** With `header.converter` set to `JsonConverter` without schemas, a key change of a `numeric` key across partitions that omitted a value was `MALFORMED`.

**Cause.** The header has no scale, so its key was not decoded, and the events were not paired.

**Fix.** That of [LOSS-46](loss-46-temporal-key-in-bigint.md): a header is converted with its JSON event's schema. An Avro event gives it the scale of each decimal.

**Test.** `reproductions/clients/debezium_key_change_with_decimal_header.py`, and `avro_key_values_match_stored_rows.py` for Avro.
