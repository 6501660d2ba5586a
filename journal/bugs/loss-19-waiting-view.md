# LOSS-19: a short disk removed the input of a view that only waited

## Symptom

A review of the project's own records found it, and `waiting_view_loses_input.py` reproduced it. With all
workers down for 30 s and under 2 GiB free on the log's disk, retention removed rows that a view had not
read. The view never ran again. With `--disk` under 2 GiB, the disk counted as short even when empty.

## Cause

Any view without a commit for 30 s counted as stalled, whatever stopped it, and the 2 GiB were fixed.

## Fix

`RetentionOffsets` keeps the input of a view that is stalled, or suspended for lack of capacity, if a
worker or log server has been down since its last commit. It does not work out which machine the view
waits for: a member, a holder, another log group and spare capacity can all be the reason, and keeping
a row is always safe. The protection ends 15 minutes after the last node returned, which exceeds the
longest delay before a suspended view is retried.

A disk is short under 512 MiB plus an eighth of its size, at most 2 GiB, or when it has just refused a write.

## Cost

While a worker is dead and not drained, a stalled view can fill the log's disk, and writes get `53100`.

## Tests

`waiting_view_loses_input.py`, and `LogStorageTest.keepsRowsThatAreRecentOrUncommittedByAView`. That test
expected the removal on a disk that was small but nearly empty. It now requires that the rows stay there,
and that they go once the disk is really short.
