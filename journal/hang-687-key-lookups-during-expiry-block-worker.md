# HANG-687: key lookups during a large expiry block a worker (open)

**Found** by a tester of `4c728174`.

**Symptom.** Lookups of thousands of keys in a view of which millions of groups expire at once block the worker for over 28 s.

**Cause**, from the source. `UndoLog.findDeletedRows` scans all deleted keys for each key.

No fix has been tried.

**Test.** `reproductions/guards/key_lookups_during_expiry_block_worker.py` is an expected failure.
