# What real clients and connectors showed

The first tests of Debezium used events that were written for the test, and those of the dashboard a
fake cluster. Both passed, so they were repeated with the real programs.

## Debezium

Debezium 3.7.1's embedded engine read a PostgreSQL 15 table of 19 columns with default settings. Its
events went to Kafka as JSON with and without schemas, and as Avro through Apicurio's converter and
Apicurio Registry 2.3.1, whose interface is compatible with Confluent's. Confluent's own was not available.

| Value | Debezium sends | The first decoder, judged by its code |
|---|---|---|
| `jsonb` | A string | Stored a JSON string, silently |
| `bytea` | Base64 | Stored that text, silently |
| `interval` | Microseconds | Read seconds, silently |
| A large value that an `UPDATE` left unchanged | `__debezium_unavailable_value` | Overwrote the value, silently |
| `numeric`, arrays, timestamps of two precisions, infinities | Bytes, JSON arrays, two units, extreme numbers | Refused the record |

Events are now converted by their schema and the column's type. All three tables equalled the source
after a kill of the log server and the frontend; the one without schemas has only the 14 columns that it
can fill. The conversion builds a tree per event, and its rate was not measured.

## Clients

SQLAlchemy's ORM queries a table after flushing an `UPDATE`, which a transaction block refused. ADBC casts
a parameter to `regclass`. A list of time spellings showed that `04:05:06 America/New_York` was read as
"AM" and the zone "erica/New_York", also in timestamps.

Of 75 variants of a CSV file, `COPY` read none wrongly by PostgreSQL's rules. Its errors for another
delimiter did not name the cause, so they now compare the header's field count.

## Dashboard

With 300 views on six workers, Chromium showed the expected result for a killed worker, log server and
frontend, a frozen frontend (marked after 1.3 and 2.0 s), a suspended view and a restart. One layout was poor: a
graph of five inputs pushed the placement and resets off the screen, so they now precede a wide graph.
