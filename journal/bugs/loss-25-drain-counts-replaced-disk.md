# LOSS-25: a drain counted a replaced disk as a copy

## Symptom

An independent tester of operations replaced two workers in turn: drain, stop, empty the directory,
start, undrain. The last good epoch of a view with a failing row was then declared lost, and its
dependent stayed suspended, because retention had removed its input.

## Cause

`DrainTarget` counted an epoch's holders by node id. The second drain therefore ended at once, although
the pin named only the draining worker and a directory that no longer existed.

## Fix

A holder counts only if it has kept its directory since the epoch's record was written, so the drain
waits until the repair has recorded a real copy. The same assumption was in four other places:

- The repair of idle epochs now asks the workers what they have. A holder that returns with an older
  directory gets its chunks at the next check, instead of at the verification every 5 minutes.
- The repair and the survey for lost chunks ask every worker that may have the view's chunks, including
  those that received them from a drain.
- The repair looked only at the first record of an epoch, although pins of it can name other holders.
- A finished handover was reused if its worker was undrained and drained again without a restart.

## Cost

A drain soon after a disk replacement waits for the periodic repair, which runs every 5 s.

## Tests

`drain_counts_replaced_disk_as_copy.py`, and `CheckpointLossTest.secondDrainOfAWorkerHandsOverAgain`.
