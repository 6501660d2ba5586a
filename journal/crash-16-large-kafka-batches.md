# CRASH-16: large batches in many Kafka tables end the frontend (open)

An independent tester of Kafka input found it.

**Symptom.** A frontend of 256 MB with 192 readers restarted with a backlog of 900 KB batches, and exited with `OutOfMemoryError`.

**Cause.** A broker returns one whole batch whatever the fetch size of CRASH-12 is, and all readers fetched at once. Each consumer and each
decoder also kept its latest response.

**Fix.** If the fetch size is below 1 MiB, a consumer with a backlog needs a `FetchPermit` until its first response has fitted its share.
With larger responses it keeps the permit. If another reader waits, it is replaced after 1 s or at the partitions' ends, which frees its
buffers. A decoder releases its latest record with each batch.

**Cost.** The permits cover a second eighth of the heap. Readers with oversized batches take turns, and reconnect for each turn.

**Open.** Idle readers need no permit, because that would delay every small record. If about 200 of them receive such a batch at the same time,
they still exhaust 256 MB. The consumer allocates a response before it reports its size.

**Tests.** `reproductions/clients/kafka_large_batches_of_many_tables_exhaust_heap.py`. `kafka_large_batches_at_idle_readers_exhaust_heap.py` is the expected failure.
