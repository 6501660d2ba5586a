# CRASH-21: restarts under 60 views of large rows end another worker

Found by an independent tester of the fix of CRASH-19. The code before that fix has it too.

**Symptom.** Three workers of 256 MB ran 60 views over rows of 640 KB. After restarts of one worker and of the log server, another worker ran out of memory.
The views stayed exact. Without the restarts it passed in one run.

**Cause.** After a restart, about 56 tasks of one worker have a backlog. Only the budget, three quarters of the heap, limited their fetches. In four heap dumps,
fetches had reserved 134 to 187 MB and filled 105 to 150 MB. Memory without a reservation exceeded the last quarter: work arrays, decoded batches, channel queues,
checkpoint chunks and cached results of calls. `ResponseAdmission` counts neither responses of the expected size nor tasks that have waited a second for the processor.

**First attempt.** Fetches of over 256 KiB wait while all fetches have a quarter of the heap, and no task fetches ahead beyond that. As before, one waiter is granted
every 250 ms whatever the usage, so no deadlock is possible. The script failed 5 of 5 runs before, and none of 4 afterwards, with at most 197 MB live.

**What it left.** By the code, those grants still exceed the limit if a worker processes less than four responses per second for many seconds.
A backlog of 44 slow views ended workers of 256 MB in 3 of 3 runs, with and without the limit, and without a restart. No heap dump of that was taken.

**Its cost.** While stalled tasks hold a quarter of the heap, instead of the whole budget, the others together get four large fetches per second: [PROMISE-52](promise-52-slow-views-hold-fetch-limit.md).

**Fix.** [Byte credits](../byte-credits.md). The log never exceeds the credit of a fetch, and no timeout grants any.

**Tests.** `CreditPoolTest`, `FetchCreditTest` and `reproductions/recovery/restarts_under_large_rows_end_worker.py`.
