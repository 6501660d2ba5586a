# HANG-56: an abandoned replacement caused `40001` until an operator dropped it

An independent tester of the operator's tools found it. Nothing tells the replacement of an ended statement from that of a running one.

- The repair of a defective plan waited for good for a replacement that an earlier release had left. It now disregards a
  replacement with an earlier planner version, because an upgrade stops every node.
- An abandoned replacement of `report` that read `totals` failed every `CREATE OR REPLACE` of `totals` at its switch. The
  statement now drops such replacements just before the switch.

Cost: if both statements are running, that of `report` now fails with `40001`, and no longer that of `totals`.

The repair defers to a client's replacement of the current release until that has caught up; see [PROMISE-48](promise-48-orphaned-replacement-blocks-drop.md).

Tests: `abandoned_replacement_blocks_input.py` and `abandoned_replacement_blocks_plan_repair.py` in `reproductions/operations`.
