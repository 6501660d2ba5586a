# PROMISE-854: views that wait for a failed log group delay the views of a healthy group (open)

Found by a tester.

**Symptom.** A log group loses its majority, and 24 of its views reset on a worker of 256 MB. Twenty views of a table in another group, which keep their terms and
read 1.5 MB per second each, then fall further behind for as long as the outage lasts.

**Cause.** `FetchMemory.reserveResponse` reserves the expected response, which is 4 MiB for a task's first fetch, and keeps it while the log does not answer. Once those
reservations reach a quarter of the memory, `WorkerMemory.tryGrant` starts only four fetches of over 256 KiB per second, for all tasks together.

**Test.** `reproductions/recovery/stalled_fetches_throttle_other_log_group.py` is an expected failure.
