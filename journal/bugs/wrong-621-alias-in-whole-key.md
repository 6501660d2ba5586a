# WRONG-621: an alias renamed the fields of a whole key or value

Found by an independent tester of the metadata columns, before their release.

## How it showed

After `SET (field_aliases = 'price = cost')`, the key `{"cost": 1}` became `{"price": 1}` in a `jsonb` column with `METADATA FROM 'key'`.
As a primary key it got a second row, and its tombstone left the first. A column with the whole value was renamed too.

## Cause

One conversion from Avro or Protobuf to JSON served both the member columns and the whole document. It follows the table's columns and
aliases, and in Avro also the schema's aliases and the columns' types.

## Fix

`JsonConverter.convertDocument` depends only on the record and its schema. A table with both member columns and the whole value
converts each value twice; that cost is not measured.

## Test

`test_alias_changes_no_whole_key_or_value` in `tests/kafka/test_protobuf.py`.
