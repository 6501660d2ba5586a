# PROMISE-15: a large view with text could not be subscribed to while it changed

**Found by** an independent tester of the core. The epoch after a snapshot of 200 MB failed with `53200`.

**Cause.** Without the owner's undo log, the frontend subtracts two whole epochs. The rows canceled, but `NetChanges` never freed their text.

**Fix.** `SubscribeExecutor` frees unreferenced values after each part.

**Cost.** None.

**Test.** `reproductions/recovery/subscription_exceeds_memory_after_snapshot.py`.
