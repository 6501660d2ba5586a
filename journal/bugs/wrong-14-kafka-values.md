# WRONG-14: Kafka keys and values were misread

Found by an independent tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A tombstone with a text key kept its row if the values were Avro | Every key was decoded as Avro | Only a key with Confluent's zero byte is, which no text has |
| The key `{6BB9}` kept its row, and `"abc"` deleted the row `abc` | The first byte chose JSON | A key must be valid JSON as a whole. If it is also valid text, the partition's earlier records decide: the row came from a record with the same key, and that one shows whether the key is the column's text. The position stores the result |
| The jsonb value `null` became SQL NULL | The document was inlined as a JSON token | It stays a string, which the column parses |
| `-0` became `0` | `BigDecimal` has no negative zero | A fraction keeps its text |
| Dates after 9999 or before 1 were refused | ISO 8601 writes them with a sign | `TemporalNumbers.convertIsoYear` |
| A local timestamp was read as UTC | It was formatted as an instant | It has no offset |

Deciding an ambiguous key by which row exists was rejected: a repeated tombstone would delete the other row.

## Tests

`ChangeDecoderTest`, and `kafka_tombstone_misses_row.py`, `debezium_changes_values.py` and
`avro_local_timestamp_ignores_zone.py` in `reproductions/clients/`.
