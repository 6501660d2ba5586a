# PROMISE-690: a long sliding window does not spill (open)

**Found** by a tester of `4c728174`.

**Symptom.** A sliding window of 30 days with one event per second needs 327 MiB that cannot spill. `9ed61b1f` needed 29 MiB, so the upgrade can suspend it.

**Cause**, from the source. `PaneLog.buckets` has a heap entry of 192 bytes per distinct second.

No fix has been tried.

**Test.** `reproductions/dataflow/long_sliding_window_does_not_spill.py` is an expected failure.
