# HANG-35: a drain moved nothing while all other workers were quarantined

## Symptom

An independent tester of recovery saw `drain` time out after 60 s without a move, after many worker restarts.

## Cause

`TaskMover` started no move unless some worker was neither draining nor quarantined, and a quarantine lasts up
to 10 minutes. `Placer` also gave a draining and a quarantined worker the same penalty.

## Fix

A drain uses a quarantined worker that is neither slow nor degraded at the moment, if there is no other.

## Cost

The moved tasks reset again if that worker keeps failing.

## Tests

`drain_waits_for_quarantine.py`.
