# LOSS-886: a drain does not move the checkpoints of a running restore

**Found by** a tester.

**Symptom.** While a restore loads the state of its views, the workers that hold it are drained and replaced. Each drain succeeds. The restore exits with 0, but reads
of the views fail with `every checkpoint copy ... is lost` if retention had removed their input. With fewer replaced workers, the views count copies that do not exist.

**Cause**, read from the source. The coordinator learns of the imported chunks only with `StartRestoredViews`, so `DrainTarget` does not count them. That change takes the
holders that `ChunkImport` selected earlier, with its own index as `holderIndex`, so a directory that was replaced in between still counts as a copy.

**Fix.** Before the views start, each holder must return the first and the last chunk of each task. The others are not recorded, and the restore fails if none is left.
A later loss fails it [too](loss-883-restore-on-short-disk.md). A drain still does not wait for a restore, which can be repeated.

**Test.** `reproductions/operations/drain_ignores_running_restore.py`.
