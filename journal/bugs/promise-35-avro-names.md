# PROMISE-35: Avro records were skipped for a hyphen in their namespace

An independent tester of the connectors found it.

**Symptom.** Every record of a schema with the namespace `eu-orders.public.orders` was `MALFORMED`.

**Cause.** Avro 1.12 validates namespaces, which the producers' older versions do not.

**Fix.** Names are not validated, because they do not affect the encoding.

**Test.** `reproductions/clients/avro_namespace_with_hyphen_skips_records.py`.
