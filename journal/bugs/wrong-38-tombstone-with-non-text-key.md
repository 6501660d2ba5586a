# WRONG-38: a tombstone kept a row whose key is no text

An independent tester of the clients found it. The fix of WRONG-14 caused the case of a JSON string.

**Symptom.** With a `jsonb` primary key, the record keys `"a"`, `5` and `[1, 2]` deleted nothing. `80.0` for an integer and a number for a timestamp were `MALFORMED`.

**Cause.** Such keys were quoted as JSON strings, whereas the values had them as documents and numbers.

**Fix.** The partition's earlier records also decide whether a key is a document or a number. A number is always valid for an integer column.

**Cost.** None.

**Tests.** `reproductions/clients/kafka_tombstone_misses_non_text_key.py`; `ChangeDecoderTest.tombstoneHasTheKeyOfItsRowInEachType`.
