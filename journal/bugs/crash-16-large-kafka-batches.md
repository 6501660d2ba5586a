# CRASH-16: large batches in many Kafka tables end the frontend (open)

An independent tester of Kafka input found it.

**Symptom.** A frontend of 256 MB with 192 readers restarted with a backlog of 900 KB batches, and exited with `OutOfMemoryError`.

**Cause.** A broker returns one whole batch whatever the fetch size of CRASH-12 is, and all readers fetched at once. Each consumer and each
decoder also kept its latest response.

**Partial fix.** A decoder releases its latest record with each batch.

**Failed attempt.** Consumers with a backlog or oversized responses took turns through a pool of permits. That passed the test, but a blocked reader kept
its memory and its permit, and stalled unrelated tables ([HANG-51](hang-51-fetch-permit-during-decoding.md)). It also missed idle readers that receive large batches at once. It is undone.

**What remains.** A reader must give up its response, and fetch it again later, whenever it blocks. Until then, raise the frontend's `--memory`, or produce smaller batches.

**Test.** `reproductions/clients/kafka_large_batches_of_many_tables_exhaust_heap.py`, an expected failure.
