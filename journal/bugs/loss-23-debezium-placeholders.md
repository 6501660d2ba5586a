# LOSS-23, LOSS-27 and WRONG-25: Debezium's filler values were taken for data

Found by an independent tester of the connectors, with a real Debezium connector.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| LOSS-23 | An update of another column replaced a large `hstore` with `{"__debezium_unavailable_value": ...}` | That placeholder was not in the list | Both its forms are: the JSON text, and the map |
| LOSS-27 | In Avro, such an update replaced a large `date[]` with 28 dates of 1970 | The placeholder's character codes had become dates before the comparison | That form is compared too |
| WRONG-25 | A delete was `MALFORMED`, and without tombstones its row stayed | The event fills NOT NULL columns outside the key with values such as `""`, which is no JSON | A delete converts only the key |

## Tests

`debezium_hstore_placeholder_overwrites_value.py`, `debezium_avro_placeholder_overwrites_dates.py` and
 `debezium_delete_keeps_row.py` in `reproductions/clients/`.
