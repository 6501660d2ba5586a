# CRASH-3: queries of a read-only role ended a log server

An independent tester of the guards found the concurrent scans, and reproduced the `IN` lists.

**Symptom.** Hundreds of concurrent scans exhausted a log server's direct memory, or took a worker past its setting. About 230
queries with different lists of 50,000 ids filled a log server's heap.

**Cause.** Responses shrank when sockets were full, but never waited. The caches of filters counted entries.

**Fix.** `FetchService` and `PageLimiter` postpone the reads of a connection with too much unsent data, so that a frozen reader
delays only itself. The caches count bytes, by `HeapSizes`. A scanner drops buffers that a large row has grown. On the frontend, a
statement reserves the response that it holds, and decodes it one batch at a time.

Releasing that reservation before the next fetch still let 900 scans fill the frontend's heap, probably because operators keep their
last batch while they wait. It is made when a response arrives, and lasts until the next one does.

**Cost.** A filter larger than a scanner's cache is compiled for every fetch. A scan can fail with `53200` on a full frontend: 788 of 900 concurrent
scans of 8 MB did with 1 GB of memory.

**Tests.** `concurrent_reads_exhaust_direct_memory.py` and `in_lists_exhaust_log_heap.py` in `reproductions/guards`, `ResponseMemoryTest`.
