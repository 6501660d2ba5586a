# Checkpoints as chains of chunks

## Problem

Each epoch's delta is synced on three workers. Deltas must be merged, or a restore reads without
bound. Readers may pin an epoch for 30 seconds, through resets.

## Options

- **Holders merge deltas** (the first design). Each holder would need the state's key layout, and
  the same merge would run three times.
- **Periodic full snapshots.** Simple, but the task pauses for the size of its state.
- **A rolling sweep** (chosen). Each delta also rewrites some unchanged entries. When the sweep has
  covered a table, all earlier chunks are obsolete. Holders store opaque chunks and never merge.

## Consequences

- A checkpoint is a few ranges of sequence numbers, so a commit record does not grow with the chain.
- An epoch without changes writes nothing.
- Pins need no messages: holders keep a chunk for 31 seconds after it leaves the committed chain,
  and any worker can load a result from the chunks. The cost is 35 seconds of deltas on disk.
- All views of a worker share one append-only file and one sync. Files are reused by renaming,
  because a sync of overwritten blocks needs no file-system journal commit.
- A holder is bypassed when it is 150 ms slower than the task's own disk. A fixed timeout would, on
  a machine whose one disk is overloaded, add copies exactly when there is no capacity for them.
