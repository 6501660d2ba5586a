# HANG-771: a source retried permanent errors

A tester found it.

**Symptom.** A write while the publication did not exist, or an invalid byte, kept the source `FAILING`, and `RESUME` did nothing.

**Cause.** Every error of the stream or within a `COPY` counted as transient, and the check of the slot hid its message.

**Fix.** Only listed SQLSTATEs and ended connections are retried. Others stop the source, or in a snapshot the table. `RESUME` of a failing source warns with the cause.

**Test.** `test_source_stops[decoded]` in `tests/sources/test_stops.py`, and `test_undecodable_value_stops_only_its_table_after_resume`.

**Cost.** A stream that ends without an error is noticed 2 s later.
