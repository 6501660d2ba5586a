# CRASH-26: one large `INSERT` ends small workers with many join views (open)

An independent tester of the core found it.

**Symptom.** Under 40 join views of parallelism 2, one `INSERT` of 12 MB ends workers of 256 MB with `OutOfMemoryError`. 20 views, or 30 smaller statements, do not.

**Cause.** `OutboundChannel.CREDIT_WINDOW` is 4 MiB per channel and exchange, whatever the heap, and the queued and unconfirmed data of channels has no reservation.

**What remains.** No fix was tried. Channel data has to be reserved, with a window that follows from the worker's memory and its channel count. Until then, raise `--memory`.

**Test.** `reproductions/guards/join_channels_exhaust_worker_heap.py`, an intermittent expected failure.
