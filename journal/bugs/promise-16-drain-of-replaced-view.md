# PROMISE-16: a drain did not copy the pinned epoch of a replaced view

## Symptom

An independent tester of the core pinned a view in a block, replaced the view, and drained and stopped
the host with all of its holders. The block's next read waited until its pin expired, and failed.

## Cause

`ChunkHandover` copies chunks to the view's current holders, and a replaced view has none. Readers also
knew only the workers that the pinned epoch names.

## Fix

The handover copies the chunks of a replaced view to workers in up to three other domains. For a view
without a record, `GetHolders` returns all live workers, and `TaskRead` asks three of them to load the
epoch when its own workers fail.

## Cost

A drain within about 35 s of a replacement also copies the old view's checkpoint.

## Tests

`drain_loses_pin_of_replaced_view.py`.
