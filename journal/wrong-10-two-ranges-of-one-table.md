# WRONG-10: after retention, a view on views read two ranges of one table

**Found by** an independent tester of recovery. `order_ids EXCEPT orders` had 100 rows, although it is empty on every prefix.

**Cause.** Cuts compare only end offsets. A new view starts at the oldest retained row, and an older input view contains earlier rows.

**Fix.** The removed rows are gone, so no exact result exists. `ViewInputs.findRangeConflict` compares the start offsets of a view and all of its upstream views,
for append-only tables. The coordinator refuses a first epoch with a conflict, so `CREATE` and `CREATE OR REPLACE` fail with `55000`, the reason and the remedy,
whenever retention ran. Reads and subscriptions of a view that an earlier release created with a conflict, and of its dependents, fail in the same way.

That made correct windowed views unreadable after an upgrade. Nothing stored proves that all removed rows have expired, so `RangeConflicts` replaces such a view with its expanded query,
which reads one range. It does so only if every table with removed rows is below a time window, and if the retained rows yield the latest epoch of the view and of each input.
Comparing only the view's own rows was tried first; an independent tester showed that a threshold then hid unexpired rows (`upgrade_expansion_drops_unexpired_rows.py`). `RemovedRows` now also requires
each window to be within the retention, unless its view shows every row. A hidden row that was dated in the future, or removed under a shorter retention, is not detected; the replacement is then exact only for the range that it reports.

**Not chosen.** Always expanding the older view in the new one gives one range, but silently turns a total since the view's creation into a total of the retained rows.

**Cost.** The check does not examine the query, so it also refuses a new view whose windows lie within the retained rows; the remedy is exact for those. An expanded view
repeats the state of its inputs, and one whose query exceeds the memory of a statement stays refused. `CREATE` fails only
after it has computed its first epoch. Each report of a dependent's epoch compares the offsets of its upstream views.

**Tests.** In `reproductions/recovery/`: `view_has_two_prefixes_after_retention.py`, `upgrade_keeps_windowed_view_on_two_ranges.py`, and `upgraded_view_has_two_prefixes.py` for an upgrade, a replacement and the remedy.
