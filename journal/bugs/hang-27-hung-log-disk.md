# HANG-27: one log server's hung disk blocked large writes, or reads

An independent tester of the core found both, with a library that blocks one node's file calls.

**Symptom.** With a hung disk on the leader, statements over 64 KiB waited without bound, and there was no election.
With one on a follower, a scan outside its cache failed after 30 s.

**Cause.** The group compares its members' disks by their synced entries, and a large statement appends its entry only after
the leader has synced the rows. A reader left a replica only if that missed a ping, which needs no disk.

**Fix.** A leader that has applied no entry for 0.5 s appends an empty one. A fetch that is 750 ms
late is also sent to another replica, and the reader moves if that answers first.

**Failed attempt.** The leader first appended that entry only while blocks waited for its disk. A second tester showed that an `UPDATE`
that reads a page file hangs in the same way.

**Cost.** An idle group syncs two entries per second. Under overload, each client repeats up to one fetch per second and group.

**Tests.** In `reproductions/log/`: `hung_leader_disk_blocks_large_writes.py`, `hung_leader_disk_blocks_keyed_writes.py` and `hung_follower_disk_blocks_reads.py`.
