# CRASH-16: a backlog of large batches in many Kafka tables ends the frontend

An independent tester of Kafka input found it. It is open.

**Symptom.** A frontend of 256 MB with 192 readers restarts with a backlog of 900 KB batches, and exits with `OutOfMemoryError`. 96 readers pass.

**Likely cause.** A broker returns one whole batch whatever the fetch size of CRASH-12 is, and all readers fetch at once.

**What remains.** No fix was tried. It needs a limit on the number of consumers that have a fetch in progress or buffered.
Until then, raise the frontend's `--memory`, or produce smaller batches.

**Test.** `reproductions/clients/kafka_large_batches_of_many_tables_exhaust_heap.py`, an expected failure.
