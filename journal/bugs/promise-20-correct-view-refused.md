# PROMISE-20: an upgrade refused reads of a correct view

**Found by** an independent tester of upgrades: a view with `char(2) = ANY (ARRAY['DE', 'FR'])`, whose input retention had removed, failed with `55000`.

A second tester found the same for a harmless `LIMIT`, an `EXISTS` beside compared sums, and a union of several number types.

**Cause.** The detection of these defects also matched correct plans.

**Fix.** Constant elements that convert to `char` or `real` exactly are no defect. The other defects of this kind no longer prevent reads; the view is still replaced if it can be.

**Tests.** `reproductions/operations/upgrade_refuses_*.py` and `PlanDefectTest`.
