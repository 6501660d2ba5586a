# PROMISE-52: slow views that hold the fetch limit delay the views of another table

An independent tester found it in the fix of [CRASH-21](crash-21-restarts-under-large-rows.md), whose cost it is.

**Symptom.** On two workers of 256 MB, 30 slow views had a backlog of 20 MB. Light views of another table, which received 2 MB/s, fell 11 to 23 s behind in 6 of 7 runs.

**Cause.** While fetches hold a quarter of the heap, `WorkerMemory` grants four large fetches per second from one queue. A light view waits in it after one
response of over 256 KiB, and its next response is then larger.

**Rejected.** Without the limit, this load ended one or both workers in 3 of 3 runs, which is worse.

**Fix.** [Byte credits](../byte-credits.md). Each slow view borrows only a share of the free bytes, and every view has an exclusive credit.

**Tests.** `reproductions/guards/slow_views_limit_fetches_of_other_table.py`.
