# WRONG-798: with Debezium's defaults, NULLs and truncates were missed

An audit of the records found it. The manual said that no reader can detect either.

**Symptom.** A NULL became its column's default, and the rows of a `TRUNCATE` stayed, without a stop.

**Cause.** Nobody had compared the topics of both settings. The member `source.snapshot` of a change is NULL and has the default `"false"`, so it shows the converter's setting. A missing
truncate shows when a key is inserted again.

**Fix.** `FieldHistory.checkDefaults` stops at a change with `"false"` once a nullable column has had its default. `MissedDeletions` reports a creation that is certainly later than the row that it replaces, until a snapshot or a truncate follows.

**Still open.** A snapshot has no such member that is NULL, so its rows are wrong until the first change. JSON without schemas has no defaults, and Avro was not tried. A truncate whose keys never return leaves the topic of a source without one.

**Tests.** `test_default_in_place_of_null` and `test_truncate_without_an_event` in `tests/debezium/test_source_evidence.py`.
