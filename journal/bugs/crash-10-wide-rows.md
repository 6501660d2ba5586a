# CRASH-10: views over wide rows ended healthy workers

## Symptom

An independent tester of the operator's tools joined 250 MB of 4 KiB rows on three workers of 256 MB. One to
three workers exited with `OutOfMemoryError`.

## Cause

Checkpoint sections and the batches that operators read from their state were limited to 4,096 rows, but not
in bytes. A chunk of such rows had 16 MiB. In a heap dump, chunks took 103 of 211 MiB: in the store's write
buffer, in finished reads, and in the standbys' read-ahead and open chunks.

## Fix

- `SectionRows` ends a section after 512 KiB of distinct values. It then still adds rows that mostly repeat
  those values, because a plain cut would write a shared long value once per row. The format is unchanged.
- `GatherLimit` ends a step of a join, aggregate, top-N, window, expiry or index rebuild after 1/64 of the
  buffer pool, and at least 2 MiB.
- A window gathers only the fixed-size columns that its calls read for a whole slice (`SliceRows`). It reads and compares
  other values in the state, `min` and `max` reduce positions, and results count towards a step's limit.
- The arrays that have an element for each row of a window slice took over 100 bytes per row. Beyond 16,384 elements they are
  now temporary pages (`SliceMemory`), which start spilled while the pool is full and do not count as state. `SegmentTree` stores
  [at most 32,768 nodes](crash-18-segment-trees.md), and recomputes the others in the same order. A worker of 128 MB evaluated five calls on a partition of 3 million rows.

## What remains

These are still limited only in rows: a window's list of the changed rows of an epoch, and its running results for every 32nd row, the packed
panes of time windows, the keys of a nearest-row join, and the candidates of expiring `min` and `max`. Chunks
of earlier releases keep their size until the sweep replaces them.

## Cost

A task that has stored a value of some hundred bytes looks up the length of each value that it gathers. The
effect on throughput was not measured. Nor was that of a window's lists, which have 64-bit elements and one more indirection.

## Tests

`join_of_wide_rows_ends_workers.py`, `WideRowsTest`. `RandomPlanTest` runs both limits at 256 bytes with the
small thresholds. `window_of_wide_rows_exhausts_heap.py` and `window_argument_exceeds_heap.py` cover windows.
`long_window_partition_exhausts_heap.py` has a partition of a million rows on a worker of 128 MB; `BufferPoolTest` covers temporary pages.
