# HANG-19: a corrupt spill block that was read at a reset suspended the view

## Symptom

An independent tester of operations corrupted a worker's spill file before a reset. The view stayed
`SUSPENDED` with "cannot read spilled state", although all checkpoints were intact.

## Cause

A task that takes over the state of its earlier term reads spilled pages while it is created.
`TaskManager` reported every failure of that step as a failure of the query.

## Fix

A state whose takeover fails is abandoned, and the task loads its checkpoint in the same term. Other
failures of the creation are classified like those of a step: a disk error resets the view, and a lack
of memory or disk space moves it. There is no cost.

## Tests

`corrupt_spill_suspends_view_at_reset.py`.
