# LOSS-49: a key change lost its row if a key column was named schema

An independent tester found it in the fix of LOSS-46.

**Symptom.** With such a column and a timestamp in the key, a key change across partitions that omitted a value was `MALFORMED`.

**Cause.** That member of the header was taken for the header's own schema, so the timestamp had no unit.

**Fix.** A header has its own schema only next to an object `payload`. The report's second case is [LOSS-47](loss-47-decimal-in-key-change.md).

**Cost.** None.

**Test.** `reproductions/clients/debezium_key_change_header_differs_from_row.py`.
