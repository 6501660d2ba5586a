# PROMISE-12: a change of parallelism ended the subscription to a large view

**Found by** an independent tester of the core. With 10 changed rows, the subscription and every resumption failed with `53200`.

**Cause.** Epochs are subtracted task by task. A row that has moved cancels only when its other task is read, so the frontend held all moved rows.

**Fix.** After `53200`, `SubscribeExecutor` reads the step again in several passes. Each adds up only the rows of one share of the hash values, and keeps their net changes.

**Not chosen.** Slices by a hash of the row on the workers need one pass, but change the reads of every dependent view.

**Cost.** Such a step reads both epochs once per quarter of a statement's memory that the view's state takes. Net changes that do not fit fail later than before.

**Test.** `reproductions/recovery/subscription_exceeds_memory_after_rescale.py`.
