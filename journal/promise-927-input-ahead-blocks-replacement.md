# PROMISE-927: a view whose time is ahead blocks the replacement of its dependent's other input

**Found by** a tester.

**Symptom.** `board` joins `totals` and `fleet`. None uses `now()`, and all ran while the clocks were a day ahead. Retention has removed input of `totals` only.
`CREATE OR REPLACE` of `fleet` fails with `55000` until that time has come, and the error advises a replacement that would discard the history of `totals`. `4c728174` accepts the statement.

**Cause**, read from the source. Since [LOSS-850](loss-850-dependent-moves-input-time-ahead.md), the new `fleet` keeps the right time, so `CutPlanner.checkInputTimes` fails the copy of `board`.

**Fix.** A replacement may take the time of wrong clocks if the view that it replaces already has one.

**Test.** `test_input_with_retained_rows_can_be_replaced` in `tests/durability/test_replacement_after_wrong_clocks.py`.
