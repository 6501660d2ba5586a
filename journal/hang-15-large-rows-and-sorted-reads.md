# HANG-15: large rows and large sorted reads

Independent testers of the guards and of recovery saw these.

## Sorted reads of a spilled view

**Symptom.** Four reads with `ORDER BY` and a large `LIMIT` or `OFFSET` did not finish in 45 s on a worker of 256 MB.

**Cause.** `TopRows` kept the sort columns of twice the limit on the worker's heap, outside its budget, and then read the rows in random order.

**Fix.** Above 8 MiB, the cursor returns all matching rows instead. The frontend, which sorts in any case, prunes them by bytes within
the statement's memory. Selected rows are read in the order of their ids.

**Cost.** Such a read transfers the whole view.

**Test.** `reproductions/guards/sorted_reads_of_spilled_view.py`.
