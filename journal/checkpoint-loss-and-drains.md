# Checkpoint loss and drains

## Loss

The leader called a checkpoint lost only when every holder had registered with a new storage id. An
older copy of a directory, a corrupt one, and an empty holder that a later commit still names all pass
that test. Each term then failed to restore, and one view reached term 84 in 9 minutes.

| Option | Assessment |
|---|---|
| Detect an older directory at start-up, as Raft members do | Misses corruption, and discards the chunks that the copy does have. Not built |
| Let the restoring task report the loss | It does not know which absent holders have lost their disks, and no task restores a pinned epoch. Used only to fail reads at once |
| The leader asks the holders for their chunk ranges | Chosen. One request covers all three cases and pinned epochs, and names the holder to wait for |

A recorded loss sets the epoch's holder index below every registration, so the existing rebuild
applies unchanged. A view that waits for its last holder now stays in one term. A dependent view is
rebuilt when its own checkpoint or a pinned input epoch is lost: its first epoch reads the inputs' whole
results. Pinned epochs are surveyed when they have been idle for 5 to 10 s, so that takes as long.

## Drains

A drain looked only at the latest epochs. Transactions pin older ones for 30 s without telling the
coordinator, and subscribers may resume for 120 s.

| Option | Assessment |
|---|---|
| Wait until those epochs expire | Adds 30 to 120 s per machine to a rolling restart. Not built |
| Copy the chunks, and let readers ask every worker | One missing chunk would cost hundreds of connections. Not built |
| Copy the worker's whole store to each view's current holders, and record them | Chosen. The store has exactly the chunks that may be read, and those holders have most of them already |

With real processes on a shared machine, three successive drains of a one-row view took 5.5 s in all
(one run). The time for large states was not measured: each target reads the chunks that it has, to
verify them.
