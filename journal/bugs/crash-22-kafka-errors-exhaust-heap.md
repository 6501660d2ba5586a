# CRASH-22: reading `termflow.kafka_errors` ended the frontend

An independent tester of the clients found it.

With 10,000 malformed records of 4 KiB in each of 3 tables, every query of `termflow.kafka_errors` exhausted the heap of
a 256 MB frontend, whatever its filter, and after a few the node stopped. The frontend decoded all errors of all tables
and copied them twice into one batch, without a reservation, before it applied the filter.

The errors are now streamed from the log like the rows of a table, and each response is reserved. With several log
groups, a first pass over `detected_at` alone divides the 10,000 listed errors among them. Every other system table was
also built as one unreserved batch; `SystemRowSource` converts their rows in reserved batches of 256 KiB.

Cost: without `ORDER BY`, a table's errors come in the order of the log, one group after another, and no longer by time.

Test: `KafkaErrorsMemoryTest`.
