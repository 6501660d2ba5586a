# WRONG-10: after retention, a view on views read two ranges of one table

**Found by** an independent tester of recovery. `order_ids EXCEPT orders` had 100 rows, although it is empty on every prefix.

**Cause.** Cuts compare only end offsets. A new view starts at the oldest retained row, and an older input view contains earlier rows.

**Fix.** The removed rows are gone, so no exact result exists. `ViewInputs.findRangeConflict` compares the start offsets of a view and all of its upstream views,
for append-only tables. The coordinator refuses a first epoch with a conflict, so `CREATE` and `CREATE OR REPLACE` fail with `55000`, the reason and the remedy,
whenever retention ran. Reads and subscriptions of a view that an earlier release created with a conflict, and of its dependents, fail in the same way.

**Not chosen.** Expanding the older view in the new one gives one range, but silently turns a total since the view's creation into a total of the retained rows.

**Cost.** The check does not examine the query, so it also refuses a view whose windows lie within the retained rows; the remedy is exact for those. `CREATE` fails only
after it has computed its first epoch. Each report of a dependent's epoch compares the offsets of its upstream views.

**Tests.** In `reproductions/recovery/`: `view_has_two_prefixes_after_retention.py`, and `upgraded_view_has_two_prefixes.py` for an upgrade, a replacement and the remedy.
