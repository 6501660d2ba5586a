# LOSS-17: another topic of the same name went unreported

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

- Records do not name their topic's id. The reader asks for it after each change of the consumer's metadata. If the asked
  broker lags behind the partition's leader for as long as it takes to delete, create and fill the topic, records could be
  stored twice. One broker cannot show this, and it was not tried with several.

## The remainder

A backup without rows that an earlier release took has the topic's name and start offsets, and no id. A mirror and the original topic can have the same
content, and the same backup must give 150 rows from one and 50 from the other. The reader applied the offsets and reported `UNVERIFIED`.
It now resolves `'earliest'` and `start_time` again, and otherwise [stops](../kafka-stops.md), as does any table whose topic has another id.

## Tests

`reproductions/clients/kafka_recreated_topic_unreported.py`, `reproductions/operations/second_release_start_offset_is_unreported.py` and
`reproductions/operations/restore_skips_records_of_mirrored_topic.py`.
