# LOSS-887: a backup of a lost view deletes the last copy of its state

**Found by** a tester.

**Symptom.** All copies of a view's checkpoint are lost, and retention has removed its input, so only the latest backup has its state. The next backup to that target, such as a
scheduled one, exits with 0 and deletes that state. It warns that "a restore must rebuild it from the saved rows", which is impossible. The restore also exits with 0, and every
read of the view fails with `55000`.

**Cause**, read from the source. `BackupExecutor` only warns about an epoch that `isLost`. `RemovedRowsCheck`, which refuses a backup whose views a restore would rebuild from
incomplete input, receives only the snapshots without a committed epoch. A lost one has an epoch, which is marked as lost.

**Fix.** A view with a lost epoch, and its dependents, are saved without state, so that check applies to them.

**Cost.** While such a view exists, `backup` needs `--rebuild-from-retained-rows`.

**Test.** `reproductions/operations/backup_of_lost_view_replaces_its_state.py`.
