# LOSS-47: a key change lost its row if its header had a decimal in base64

An independent tester found it in a review of the fix of LOSS-44.

**Symptom.** With `header.converter` set to `JsonConverter` without schemas, a key change of a `numeric` key across partitions that omitted a value was `MALFORMED`.

**Cause.** The header has no scale, so its key was not decoded, and the events were not paired.

**Fix.** That of [LOSS-46](loss-46-temporal-key-in-bigint.md): a header is converted with its JSON event's schema.

**Limit.** An Avro event gives its header only the temporal types, so by the code that header converter still fails there. It has no script.

**Test.** `reproductions/clients/debezium_key_change_with_decimal_header.py`.
