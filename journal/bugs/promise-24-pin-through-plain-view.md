# PROMISE-24: a replacement failed a block that had pinned the view through a plain view

An independent tester of the fix of [WRONG-34](wrong-34-pin-of-reused-name.md), which caused it, found it.

**Symptom.** A block read a plain view on a materialized view. After `CREATE OR REPLACE` of the latter, the same read failed with `40001`.

**Cause.** The block compared the plain view's id, and a replacement creates its dependents again.

**Fix.** `RelationIdentity` identifies a plain view by its query, time zone and transitive inputs.

**Tests.** In `reproductions/clients/`: `replacement_breaks_pin_through_plain_view.py` and `pin_is_lost_when_view_name_is_reused.py`.
