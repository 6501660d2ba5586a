# WRONG-53: SET TIME ZONE INTERVAL had the opposite sign

A developer found it while working on WRONG-24.

**Symptom.** After `SET TIME ZONE INTERVAL '+03:00'`, the session was three hours behind UTC instead of ahead.
With `HOUR TO MINUTE` or `HOUR`, the statement was a syntax error.

**Cause.** The parser discarded `INTERVAL`, so the text was read as a POSIX offset, which is positive west of Greenwich.

**Fix.** The text is parsed as an interval, and the setting becomes `<+03>-03`, as in PostgreSQL. A view that was created
under the wrong zone keeps it, because its definition stores only the offset.

**Test.** `reproductions/sql/interval_time_zone_has_opposite_sign.sql`.
