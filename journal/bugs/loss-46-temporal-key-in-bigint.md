# LOSS-46: a key change lost its row if a temporal key field filled a bigint column

An independent tester found it in the fix of LOSS-44. No release has it.

**Symptom.** In JSON with schemas, a key change across partitions that omitted a value was `MALFORMED`.

**Cause.** The header's number became a timestamp whatever the column's type was, and the event's own key stayed a number.

**Fix.** A header is converted by the same code and schema as its event's row.

**Cost.** None.

**Test.** `reproductions/clients/debezium_key_change_with_bigint_time.py`.
