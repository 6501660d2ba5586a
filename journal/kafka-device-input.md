# Kafka records as devices send them

A Kafka table could fill columns only from the top-level members of a value. A device's id in the record key, a payload
without fixed members, a nested coordinate and Protobuf were all out of reach, and other brokers needed a new table.

## Metadata and the whole value

- **`METADATA FROM 'name'` on the column**, like Flink, and not a clause such as `INCLUDE key`. It gives each part a
  name and a type, works with `ADD COLUMN`, and is stored in the column, so backups need nothing new.
- **The whole value is one more name**, `value`. A table option would have excluded member columns beside it.
- **The columns are filled inside `RecordDecoder`'s row loop.** Decoding a table of only the members and widening its
  batches was rejected: positions store column indexes, which would shift when a metadata column is dropped.
- **A key is converted before that loop**, because the loop reports every exception as a malformed record. With
  `on_error = 'skip'`, an outage of the registry would have skipped records.
- **`headers` is an array.** An object is easier to query, but loses repeated names. `header.NAME` serves lookups.
- **A primary key is members or the record key**, because a tombstone has nothing else.

## Generated columns

The evaluators work on batches, but a failure must stop the partition exactly before its record. One batch per row
would give that at the cost of vectorization. Instead, `RowConverter` decodes a poll without touching the writer, and
`GeneratedColumns` then halves a failing slice until it is one row. Positions, leader epochs, upserts and errors are
applied in record order afterwards, so nothing is undone at a stop. Tombstone rows are masked by a `CASE`.

The log cannot rewrite rows, so an added generated column is NULL in the earlier ones. PostgreSQL computes them, which is
why the statement needs `allow_missing_values`.

## Other brokers and readers

Positions belong to partitions and their writes are fenced, so another reader count needed no protocol. Other brokers
needed two things. A reader learned of a changed table only within a session, and starts none while its brokers are
unreachable; the assignment loop now hands it the table. And a mirror would have stopped the table with
`TOPIC_REPLACED`, but with `on_error = 'skip'` it would have been read again from its start, so the statement refuses any other topic id.

## Protobuf

`protobuf-java` has no parser for `.proto` text, and `wire-schema` would add Kotlin and Guava. Confluent's registry returns the
compiled descriptor for `format=serialized`, which its own Python client requests, so no parser is needed.
`JsonFormat` was not used: its Base64 bytes and omitted defaults are not SQL's text formats. The parser files a value of the
wrong wire type as unknown and returns the field's default, so the transcoder refuses unknown fields in whatever is stored.
`DynamicMessage` builds the whole tree, hence the limit of 1 MiB.

## What failed

A test sent records with a fixed timestamp of 2023, and the broker's retention deleted them before the table read them.

## Unfinished or untested

- **No rate is measured.** Every table without the Debezium envelope now allocates a `DecodedRecord` per record. One cold
  run each on a saturated machine, with 1 million JSON records, gave 93,000 per CPU second before and 79,000 after. That is a tenth of the
  usual rate and proves nothing either way; run `KafkaBenchmark` on both. Protobuf goes through `DynamicMessage` and JSON, and will be slower.
- **Protobuf has met no real registry or serializer.** The tests use the real broker, hand-encoded descriptors and a small HTTP server.
  Check the index of a nested type that follows a map field, proto2, `optional`, `oneof` and `Struct`, which have no test.
- Imports that Confluent's registry has built in, such as `google/type/latlng.proto` and its `Decimal`, are unknown without
  a reference. A column of such a type stops the table. Registries without `format=serialized` are unsupported.
- The new tests restart and restore, but kill and partition no node. Nothing verifies that a new registry has the same ids.
- Not built: metadata and generated columns with Debezium, Debezium in Protobuf, generated columns in other tables, a move to a
  mirror, and one row per element of a JSON array. `information_schema.columns` does not show the expressions.
- **The older Kafka tests have not all passed on this code.** The four JUnit suites with a broker passed, as did 29 tests of
  `tests/kafka`. Eight others, and `tests/debezium`, have no result. Seven failed at a load average above 100, and must run again:
  - `test_each_partition_stops_at_its_own_record`, `test_table_continues_once_its_columns_fit_the_record`,
    `test_invalid_statements_are_refused` and `test_earlier_release_finds_reused_offsets_below_its_position` timed out on the broker.
  - `test_restored_table_passes_a_malformed_record[t-stop]` ran into a statement timeout, which was not investigated.
  - `test_source_column_with_a_default_stops_the_table[False-*]` failed in `wait_for_stop`, which queries twice and found no stop
    the second time. `DebeziumCheck.handlePartitionStop` clears the table's stop one poll before the partition's is
    reported. That code is unchanged, but the failure has not been reproduced on the earlier commit.
- The 28 new tests passed once, together. The table of test durations lacks them.
