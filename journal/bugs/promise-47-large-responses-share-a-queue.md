# PROMISE-47: a large write waits behind the slow views of another table

Found by an independent tester of the fix of CRASH-19, whose cost it is.

**Symptom.** After one `INSERT` of 4 MB under 60 slow joins, on a worker of 256 MB, a write of 0.5 MB to another table reached its view after 4 to 5 s instead of 0.2 s.
Before that fix the worker ran out of memory instead, so the fix stays.

**Cause.** By the code, `ResponseAdmission` has one queue for all tables.

**Fix.** [Byte credits](../byte-credits.md). Small rows wait in no queue: the log divides them to fit the credit that the task has.

**The rest of the delay.** With credits, the write still took 1.2 to 2.6 s in 16 runs, and twice exceeded the test's limit. The light view needs 20 ms of the thread, and had to share
it with 60 tasks whose usage was as low as its own, since they had just begun. Every fourth slice now goes to the input with the lowest usage. Ten runs then took 0.5 to 1.5 s.

**Tests.** `reproductions/guards/large_responses_delay_other_table.py`.
