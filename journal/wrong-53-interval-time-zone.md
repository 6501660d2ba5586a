# WRONG-53: SET TIME ZONE INTERVAL had the opposite sign

A developer found it while working on WRONG-24.

**Symptom.** After `SET TIME ZONE INTERVAL '+03:00'`, the session was three hours behind UTC instead of ahead.
With `HOUR TO MINUTE` or `HOUR`, the statement was a syntax error.

**Cause.** The parser discarded `INTERVAL`, so the text was read as a POSIX offset, which is positive west of Greenwich.

**Fix.** The text is parsed as an interval, and the setting becomes `<+03>-03`, as in PostgreSQL. A view that was created
under the wrong zone stores only the offset, so no replacement can correct it. If its rows depend on that offset, its reads fail
until the user replaces or accepts it (`OPPOSITE_OFFSET`).

An independent tester of the fix found that `SET TIME ZONE 3` stored `3`, which `AT TIME ZONE` reads with the opposite sign.
A number is now stored under its POSIX name too.

A backup of `9ed61b1f` does not show which release created a view, and its restore served such a view. Every view without a saved plan is now marked if its rows depend on a fixed offset.
A correct one must then be accepted too.

**Tests.** `tests/sql/test_earlier_input.py`; `interval_time_zone_has_opposite_sign.sql` and `numeric_time_zone_setting_has_opposite_sign.sql` in `reproductions/sql/`.
