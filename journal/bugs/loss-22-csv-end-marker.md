# LOSS-22: COPY dropped a last CSV row `\.`

An independent tester of the clients listed it as a lead.

**Symptom.** A CSV file with one column, whose last line was `\.` without a line ending, loaded without that row.

**Cause.** The end of the input counted as the end of the marker's line.

**Fix.** In CSV, `\.` is the end marker only before a line ending, as in PostgreSQL 15. With a line ending it must stay
the marker, because psql sends it after inline data.

**Cost.** None.

**Test.** `JdbcClientTest.csvEndMarkerWithoutLineEndingIsData`.
