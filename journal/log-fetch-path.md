# The log's fetch path

## Problem

580 readers each fetch four times per second; together they scan 290 million rows/s and receive about
82 million, while 2 million rows/s are written. The goal is about 2 cores.

All figures come from `LogLoadBenchmark` (one server process, real sockets and disk, ten columns of
32 encoded bytes per row). They are single runs on a shared 32-core VM whose load average was between
7 and 110, so only large differences mean anything, and changes were not measured one at a time.

## Design

- A large block that a scan selects entirely is returned in its stored encoding.
- Equalities with constants are evaluated first, and a block remembers the selection of each prefix of
  a filter, so the views of one region evaluate `region_id = 3` once.
- Other rows are gathered across blocks into batches of about 4,096.

## Measurements

| Version | Load average | Cores | Result |
|---|---|---|---|
| Cache of decoded columns, 512 MiB (commit 06281e4), 8 s warm-up | 7 | 5.1 | Fell behind: 1.4 million rows/s, write p50 5.6 s, young collections of up to 670 ms |
| Encoded columns and a shared cache of disk reads, 8 s warm-up | 12 | 4.9 | Still catching up from start-up, at 2.5 million rows/s |
| The same, 20 s warm-up, statements of 4,000 rows | 10 | 2.6 | Full rate. Write p50 24 ms, p99 337 ms; fetch p50 29 ms |
| The same, 3 GiB heap touched in advance, statements of 400 rows | 49 | 2.65 | Full rate. Write p50 36 ms, p99 203 ms; young collections of 7 to 17 ms, one full collection of 187 ms |
| The same, 20,000 single-row statements per second | 68 | 1.2 | Write p50 3.2 ms, p99 10 ms |
| The same, statements of 4,000 rows | 86 to 115 | | Two runs stalled for 10 s or more, with the server getting about one core or less |
| ZGC; G1 | up to 42 | | Both fell behind; inconclusive because of the load |
| Three replicas, 100,000 rows/s, leader frozen | 61 | 1.0 | Slowest write 0.91 s, slowest fetch 0.88 s, no failure |
| Three replicas, 500,000 rows/s, leader killed | 111 | | No failure, but writes were up to 18 s late; not separated from the machine's overload |
| The same again | 53 to 71 | | Slowest write 0.70 s, slowest fetch 0.14 s, no failure |
| One server at full load, with the window on writes in progress | 34 to 53 | 2.66 | Full rate. Write p50 30 ms, p99 355 ms; fetch p50 41 ms |

Of the 2.6 cores, request loops took 1.4 in user code and 0.55 in the kernel, disk threads 0.3, the
collector 0.2 and the main loop 0.1.

## What was wrong

The first version cached decoded columns, on the guess that decoding would dominate. But cached rows
live for seconds, so the collector copies all of them, into memory that a VM faults in at 1.1 GB/s
(7 GB/s with huge pages, which the launcher now requests). After one long pause the readers were past
the cache, each read whole blocks from disk, and that allocation caused the next pause.

The fixed-width encoding allows random access, so `EncodedVector` gathers straight from it and the
cache needs 48 bytes per row instead of about 170. Readers that are behind share the blocks they load.

## What is left

- 44% of the samples in Java code are in the gather, probably cache misses: each regional view touches
  every cache line of a column for a twelfth of its rows. Sharing gathered columns would avoid that.
- Write p99 is above 100 ms at full load. Collector pauses are one cause; a cache outside the heap would
  remove them. Writes also share the request loops with scans.
