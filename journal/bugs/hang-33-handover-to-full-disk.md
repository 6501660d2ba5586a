# HANG-33: the chunk handover kept selecting a worker with a full disk

An independent tester of the cluster fixes found it. The fix of LOSS-35 introduced it.

**Symptom.** On three hosts, of which one had a full disk, the drain of a worker with a subscribed view did not end in 60 s.

**Cause.** `ChunkHandover` required a copy in each of three failure domains, whatever their disk space.

**Fix.** `HolderSelector` prefers workers with space, for handovers and for repairs. A handover uses a worker with a full
disk only for the first or second copy; HANG-34 describes what happens if that worker refuses it.

**Cost.** After such a drain, a superseded epoch has two copies.

**Test.** `reproductions/operations/handover_selects_full_disk.py`.
