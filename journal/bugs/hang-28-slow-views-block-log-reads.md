# HANG-28: slow views stopped the log reads of a light view

An independent tester of the core found it.

**Symptom.** While six slow views caught up, `count(*)` of another table on the same worker became 16 s stale.

**Cause.** A loop read 256 KiB of a socket per turn, and a turn included a step of 20 ms. The small response waited behind those of 4 MiB.

**Fix.** A turn reads up to 8 MiB of a socket. The staleness was then at most 0.6 s.

**Cost.** Other sockets of the loop wait for those reads.

**Test.** `reproductions/log/slow_views_block_log_reads_of_light_view.py`.
