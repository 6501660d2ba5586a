# HANG-42: a suspended dependent kept a view unreadable after an upgrade

Found by an independent tester of the operator's tools.

**Symptom.** A view of `6d0b823e` had a defective plan, and one of its dependents was suspended. Every read of the view waited
30 s and failed, and so did each replacement. `allow_removed_rows` was also refused if a dependent joined two views of one table.

**Cause.** An error in the copy of any dependent failed the whole replacement. That protects the dependent's last good epoch,
but a dependent of a defective plan serves none.

**Fix.** A copy's error does not prevent the switch if every read of the old view fails too: because of a defective plan, a lost
checkpoint, or the lack of a first result. Reads of the copy then report its own error until it resumes.

**Tests.** `suspended_dependent_blocks_plan_repair.py` and `upgrade_remedy_refused_for_joined_views.py` in `reproductions/operations/`.
