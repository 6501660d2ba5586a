# State larger than memory

A view whose state outgrew its worker's heap was suspended. An unbounded join should become slower
instead, and state that fits must stay as fast as it was. All figures are from 4 cores of a shared,
busy virtual machine, from one run unless a range is given.

## Where resident pages live

The plan was to move all pages out of the heap. A loop that adds to a word of random rows, in ns per
row, with the workers' compiler options:

| Page | Quick compiler | Optimizing compiler |
|---|---|---|
| `long[]` | 3.6 | 2.9 |
| `long[]`, null if spilled | 2.7 | 2.6 |
| `MemorySegment` over all addresses | 6.7 | 17.5 |
| Direct `LongBuffer` | 16.5 | 3.9 |
| `sun.misc.Unsafe` | 4.5 | 2.5 |

Dense clusters use only the quick compiler, and the others limit inlining. Each supported way off the
heap was at least 4 times slower in one of these settings. `Unsafe` is being removed from Java, and
turns a read of a freed page into a crash. So pages stay heap arrays, counted exactly, and an absent
array means "spilled". The price is that young collections still copy new pages, and that resident
memory includes the young generation.

## The cold tier

`SpillBenchmark DIRECTORY 80 10000000` upserts 64-byte rows into a table of 800 MiB with 80 MiB of
memory. Commit 49730cd has the alternatives. The figures are CPU µs per row of the whole process, with
the files in the kernel's page cache, after a warm-up of each hot set.

| Design | New keys | Newest 5% | Every 20th key | Uniform |
|---|---|---|---|---|
| Everything in memory | 0.30 | 0.10 | 0.14 | 0.09 |
| **Buffer pool of 4 KiB blocks** | 1.3 | 0.29 | 8.3 | 12.3 |
| The same over a mapped file | 1.0 | 0.25 | 3.2 | 5.6 |
| Row cache over RocksDB (Bloom filters, no WAL, no compression) | 13.1 | 0.43 | 0.8 | 20.4 |

- RocksDB takes ten times as long for new keys, which is what a growing join has. Its figure is also
  a lower bound: it stores rows by key, while undo logs, chains and checkpoints need them by id too.
- The row cache wins by as much when hot rows are scattered, because a block has 63 cold rows beside
  the hot one. A cache of single rows above the blocks would get that gain, and is not built.
- The mapped file saves the system calls. But every touched page counts as resident until the kernel
  decides otherwise, and a full disk is a signal in the middle of an operator.

## Design

- **Two sizes.** Pages of 1,024 rows are too large to read for one row, and small pages for everyone
  would add a directory and an array header to each access. A page therefore keeps its layout until it
  is spilled, and only then consists of blocks. Only that path maintains dirty and reference bits.
- **Eviction within a step.** One batch can touch thousands of blocks, so blocks are evicted at any
  time, and the last four that were handed out as arrays are pinned. Frames are reused.
- **No failure within a step.** After a failed write the cache grows until the step ends. Then the task
  that grew is evicted, not the one whose block could not be written.

## Each change's gain

| Change | Measured on | Before | After |
|---|---|---|---|
| Overlay and Bloom filter for spilled hash segments | `ledger`, 200,000 new keys/s, 4 heaps of 160 MiB: staleness at 1.8 GiB | 16 s and rising | 0.9 s |
| Deltas uploaded in parts (in the same run) | The recovery after a kill in that run | Heap exhausted | Recovered |
| `posix_fadvise` for a batch's blocks | Uniform keys, file not in the page cache: wall µs per row | 268 | 36 |
| The same | File in the page cache: CPU µs per row | 14.4 | 16.5 |
| Trying the next string id before the index | Creating a join of 6 million distinct strings, 2.1 GiB on 4 heaps of 192 MiB | 78 s | 53 s |
| Loops without calls over resident pages | `OperatorBenchmark`, quick compiler: CPU time against the release without paging | +12% | -1%, +1%, +9% |

With the optimizing compiler, the differences are -5%, 0% and 0%. Each figure is a pair of simultaneous
runs on the freight views, of which only the state and the accumulators differ.

## On a cluster

All nodes and the load generator shared the 4 cores, and the spill files were in the kernel's page
cache. Each run had one kill, and a standby took over. All checked answers were right.

| Run | Heaps | State | Steady p99 | Reset took | Worst staleness |
|---|---|---|---|---|---|
| `ledger`, uniform postings, 20,000/s | 4 of 160 MiB | 2.1 GiB, 3.3 times all heaps | 0.90 s | 1.7 s | 2.40 s |
| The same, 16,000/s, with the smaller pool (see below) | 4 of 160 MiB | 2.1 GiB | 1.43 s | 1.4 s | 2.16 s |
| The same, repeated on a later commit | 4 of 160 MiB | 2.1 GiB | 0.85 s | 1.3 s | 1.93 s |
| `ledger --active-percent 5`, one task, 18,000/s | 3 of 256 MiB | 2.5 GiB, 10 times its heap | 1.15 s | 1.0 s | 1.72 s |
| The same with index summaries of half the size | 3 of 256 MiB | 2.7 GiB | 2.37 s | 0.9 s | 1.85 s |
| Join of 6 million orders with their scans, idle | 4 of 192 MiB | 1.8 to 2.1 GiB | | 1.9, 1.8 s | |

The target for ten times the memory, 0.75 s after a kill and a p99 of 0.5 s, is missed. In that run a
posting costs 24 µs, several misses. Bitmaps, directories and index summaries take most of the pool's
131 MiB, so the 110 MiB of hot rows do not fit, and the update, the output and the checkpoint of an
epoch each load a row's block again. Smaller summaries gave the cache more room but no gain per
posting, and the view fell 40 s behind while it grew. They keep their size.

Halving the bitmaps and caching single rows are the next things to try.

## On 8 cores of their own

The first and the fourth run above, repeated. Every run checked the first answer after the reset, and none was wrong.

| State | Version | Steady p99 by run | Worst staleness by run |
|---|---|---|---|
| 3.3 times all heaps | Both standbys on one worker | 0.62, 1.07, 0.41, 0.77 s | 1.52, 3.33, 0.49, 1.81 s |
| | **A worker for each standby** | 0.67, 0.78, 0.62 s | 0.69, 1.27, 0.60 s |
| 10 times its heap, a twentieth in use | `d9b047e`, `fe08dccc` | 0.65, 0.62 s | 0.61, 0.48 s |
| | Later, on two machines | 0.83, 1.16, 0.94 s | 0.56, 1.34, 0.90 s |

Two tasks shared their third holder, so the bitmaps and summaries of both standbys filled its pool. The promoted task
spent 55% of its time loading blocks, the same ones for the update, the output and the checkpoint.

T22's 0.75 s holds in some runs only, and its p99 of 0.5 s in none. The cause is unchanged: the hot rows do not fit
beside the bitmaps and summaries. The attempts were the smaller summaries above, and the overlay and prefetching before.

## RocksDB on whole workloads

Commit `5d15b372` stores the spilled blocks in RocksDB (LZ4, Bloom filters, no WAL) under the same buffer pool; the
next commit removes it. One run each on 8 vCPUs, with `-Dtermflow.spill.rocksdb=true` or `false`. No checked answer was wrong.

| Workload | Heaps | Spill file: p99, worker cores, resident | RocksDB |
|---|---|---|---|
| 100 reference views, 300,000 events/s, 460 MiB | 3 of 256 MiB | 0.33 s, 0.94, 1,015 MiB | 0.33 s, 0.74, 1,112 MiB |
| | 3 of 160 MiB | 0.37 s, 1.59, 714 MiB | 4.49 s, 3.25, 885 MiB |
| A sixth of the untuned views, 100,000 events/s, 240 MiB | 3 of 256 MiB | 0.32 s, 0.56, 959 MiB | 0.33 s, 0.47, 1,024 MiB |
| | 3 of 160 MiB | 0.33 s, 0.72, 737 MiB | 0.62 s, 1.09, 847 MiB |
| `ledger`, 20,000 events/s, 2.1 GiB | 4 of 160 MiB | 0.62 to 0.78 s, 1.4 to 1.7 | 26 and 43 s behind after 120 s; the second run did not recover from a kill within 180 s |

The larger heaps spill little, so their rows show mostly the variation between runs. Once blocks are evicted in every
epoch, RocksDB takes 1.5 to 2 times the cores. The spill file stays.

## Wrong guesses

- Caching index blocks would be enough. A twentieth of the keys touches every block of a hash table.
- The null check would be free, as in the first table. In real loops the quick compiler lost 12%, most
  of it in three loops where the untaken branch has a call.
- A fixed share of the heap would do for any size. With 61% of 96 MiB full of pages, channel windows and
  chunks in transit ended three workers. The pool now leaves 48 MiB more in small heaps.
