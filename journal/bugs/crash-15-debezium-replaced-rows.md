# CRASH-15: the replaced rows of many Debezium tables exhausted the heap

An independent tester of Kafka input found it.

**Symptom.** 16 tables whose key was not the source's each replaced 16 MB of rows, and their frontend of 256 MB ran out of memory.

**Cause.** The fix of WRONG-45 kept up to 16 MiB of replaced rows for each table, outside any budget.

**Fix.** The rows are reserved in the frontend's budget. All tables share a quarter of it, and evict the rows of ended transactions above an
eighth. Each table can always keep 256 KiB.

**Cost.** Queries have that much less memory. With many such tables, rows are evicted before 16 MiB, which is reported as `UNVERIFIED`.

**Test.** `reproductions/clients/debezium_replaced_rows_exhaust_heap.py`.
