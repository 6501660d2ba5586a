# LOSS-17: another topic of the same name went unreported (open)

Found by independent testers of the clients and of the operator's tools.

## How it showed

A topic was created again before the table had stored a position: 100 unread records went without `TOPIC_REPLACED`. A
table from `backup --skip-kafka-rows` applied its start offsets to a mirror, and skipped 100 of its 150 records.

## Cause

The topic's id was only in the names of the position's producers, which an empty topic and such a backup lack.

## Fix

`CREATE TABLE` stores the id beside the start offsets, and they apply only to that topic. A reader stores its position
as soon as it starts, which gives the tables of earlier releases an id too, and a backup without rows copies it into the
definition.

## Limits

- A backup without rows that an earlier release took has no id, so nothing can tell its topic from a mirror.
  Its start offsets apply, and each one that excludes a record is reported as `UNVERIFIED`, unless `start_offset` named it.
  `reproductions/operations/second_release_backup_skips_mirrored_records.py` is the expected failure: the records are not read.
- A full restore against a mirror reports `TOPIC_REPLACED`, and reads the saved records again. The mirror's offsets have
  no known relation to the saved ones.
- Records do not name their topic's id. The reader asks for it after each change of the consumer's metadata. If the asked
  broker lags behind the partition's leader for as long as it takes to delete, create and fill the topic, records could be
  stored twice. One broker cannot show this, and it was not tried with several.

## Why the remainder has no fix

Such a backup has the topic's name and start offsets, and no topic id, position or row. A mirror with 150 of the table's records and an original topic whose first 100 records
precede the table's start can have the same content. The same backup must then give 150 rows in one case and 50 in the other.

## Tests

`reproductions/clients/kafka_recreated_topic_unreported.py`, `reproductions/operations/second_release_start_offset_is_unreported.py` and
`reproductions/operations/restore_skips_records_of_mirrored_topic.py`.
