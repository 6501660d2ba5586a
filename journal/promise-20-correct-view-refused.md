# PROMISE-20: an upgrade refused reads of a correct view

**Found by** an independent tester of upgrades: a view with `char(2) = ANY (ARRAY['DE', 'FR'])`, whose input retention had removed, failed with `55000`.

**Cause.** `NARROWED_ELEMENTS` was derived from the types alone.

**Fix.** Constant elements that convert to `char` or `real` exactly are no defect.

**Tests.** `reproductions/operations/upgrade_refuses_correct_any_array_view.py` and `PlanDefectTest`.
