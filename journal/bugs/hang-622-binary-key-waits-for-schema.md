# HANG-622: a tombstone with a binary key waited for a schema

Found by an independent tester of the metadata columns, before their release.

An Avro or Protobuf table with a `bytea` primary key from `METADATA FROM 'key'` stopped at a tombstone whose key starts with the
byte 0, as the keys of Kafka's `LongSerializer` do. `PollFilter` took its next four bytes for a schema id and waited for the registry to
have it, although that key is never decoded. Skipping the record left the row.

The filter now waits only for a key that the table decodes. The test is
`test_binary_key_that_resembles_a_schema_id_deletes_its_row` in `tests/kafka/test_protobuf.py`.
