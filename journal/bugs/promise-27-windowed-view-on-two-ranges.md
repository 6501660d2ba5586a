# PROMISE-27: a correct windowed view on two ranges of a table is refused after an upgrade (open)

**Found by** the author of the fix of [WRONG-10](wrong-10-two-ranges-of-one-table.md), as its cost. Reads fail with `55000` although the removed rows have left every window.

**Cause.** The check compares start offsets, and nothing stored proves that the rows between them have expired.

**Failed attempt.** The view was replaced with its expanded query if the retained rows yielded its latest epoch. An independent tester showed that a threshold hides unexpired
rows from that comparison, so the replacement lost them, and that a later `on_error` of an input no longer reached the view. Comparing each input too, and requiring windows within the retention, still
missed rows that are dated in the future. A refusal with a remedy is better than such a loss, so the attempt was reverted.

**Left to try.** Workers could report the latest expiry in a view's state. Once that time has passed, no earlier row counts.

**Tests.** In `reproductions/recovery/`: `upgrade_keeps_windowed_view_on_two_ranges.py` shows the bug, and `upgrade_expansion_drops_unexpired_rows.py` what a fix must not do.
