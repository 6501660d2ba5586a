# LOSS-18: lost copies of a subscriber's history were not replaced

## Symptom

An independent tester of client histories restarted three workers with empty directories, 15 s apart.
A subscriber that resumed within its 120 s got neither rows nor an error.

## Cause

Tasks repair their latest chain, and the coordinator repaired pinned epochs. Nothing repaired the
history. The frontend repeats a step that no worker can serve, because its holders may return.

## Fix

Every 5 s, `HistoryRepair` asks the possible holders of each view with a history which chunks they have,
and has those with too few copies copied. Recording holders per epoch was rejected: up to 10,000 epochs
share these chunks, and a record cannot show an older directory. The new holders are recorded once per
view, like those of a drain.

When every possible holder has answered and a chunk is missing, the epochs that contain it leave the
history, and a subscriber gets `55000`. While a holder is down, the subscriber waits for it.

## Cost

One listing per holder and subscribed view every 5 s. `COORDINATOR_STATE` 5 has the new entry
`RemoveFromHistory`.

## Tests

`subscription_hangs_after_disk_replacements.py`, and in `CheckpointLossTest`
`historySurvivesDisksThatAreReplacedOneAtATime` and `subscriberOfALostEpochGetsAnError`.
