# HANG-15: large rows and large sorted reads

Independent testers of the guards and of recovery saw these.

## Sorted reads of a spilled view

**Symptom.** Four reads with `ORDER BY` and a large `LIMIT` or `OFFSET` did not finish in 45 s on a worker of 256 MB.

**Cause.** `TopRows` kept the sort columns of twice the limit on the worker's heap, outside its budget, and then read the rows in random order.

**Fix.** It now keeps a quarter more than a large limit. Above a twelfth of the heap, the cursor returns all matching rows instead,
and the frontend sorts them. Selected rows are read in the order of their ids.

**Cost.** Such a read transfers the whole view, and fails with `53200` if that exceeds the statement's memory. A fixed threshold of 8 MiB
therefore refused reads that had worked, as an independent tester showed.

**Tests.** `sorted_reads_of_spilled_view.py` and `sorted_limit_loads_whole_view.py` in `reproductions/guards`.

## 100 views over one row of 10 MB (partly fixed)

**Symptom.** An unrelated view was delayed by 6 to 12 s.

**Cause.** Its fetches and deltas waited behind the large ones: on the log server, on the connections to holders, and in their stores.

**Fix.** Small fetches and small writes go first.

**Failed attempt.** Deltas of over 4 MiB also used the bulk connection. The delay was then 1.1 to 2.2 s in four runs, against a limit
of 2 s, but the first checkpoint after a planned move exceeded the limit of `PlannedMoveTest`.

**Still open.** The likely rest is the steps of the 100 tasks, each of which
handles the whole value. `reproductions/guards/views_of_large_row_delay_other_view.py` is an intermittent expected failure.

In a long queue, the usage of those tasks decays below that of a light one. With every third slice of the `Scheduler` ignoring that
decay, the delay was 1.3 to 1.9 s, against 1.9 to 2.8 s. These were three runs each on saturated cores, and the effect at full load
was not measured, so the change was not kept.

Another attempt let the jobs without a recent slice of over 8 ms go first after each such slice. The delay was 1.8 to 3.7 s in four
runs on saturated cores, against 5.4 s in one run without it. That still exceeds the limit, so it was not kept either.
