# CRASH-26: one large `INSERT` ends small workers with many join views

An independent tester of the core found it.

**Symptom.** Under 40 join views of parallelism 2, one `INSERT` of 12 MB ends workers of 256 MB with `OutOfMemoryError`. 20 views, or 30 smaller statements, do not.

**Cause.** `OutboundChannel.CREDIT_WINDOW` is 4 MiB per channel and exchange, whatever the heap, and the queued and unconfirmed data of channels has no reservation.

**Fix.** [Byte credits](../byte-credits.md). Both ends of a channel are charged to their workers' pools, and the window follows the free bytes.
Join views on rows of several MB also exhausted the heap with their checkpoints, which now take credit too.

**Tests.** `ChannelCreditTest`, `CheckpointCreditTest`, `tests/memory/test_input_credits.py` and `reproductions/guards/join_channels_exhaust_worker_heap.py`.
