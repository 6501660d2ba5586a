# HANG-22: a view stalled on a worker that reached only an isolated log follower

An independent tester of the fix of [HANG-4](hang-4-partial-partitions.md) reproduced it.

**Symptom.** A machine with a worker and a log follower was cut off from the other log servers. Its views stopped until the partition ended.

**Cause.** The worker counted as connected to the log if any server of each group answered a ping. The follower did, but refused every read.

**Fix.** If a worker misses any log server, `LogLinkMonitor` sends each server an empty fetch, and ignores those that refuse it.

**Cost.** One request per log server and probe, only during a partition.

**Test.** `reproductions/history/view_stalls_on_worker_with_isolated_log_follower.py`.
