# Frontend threads and reads

## Problem

A frontend must decode 155 MB/s of CSV and serve 5,000 reads/s with a p99 under 20 ms, and no read may
fail while a worker dies or freezes. The read client must also run in the simulator.

## Design

Each client has a blocking socket and a thread, which parses, plans, decodes and formats. A slow or
malformed client then blocks only itself, and a statement is straight-line code. The cluster clients have
no threads: they run on event loops, one for reads and two for the log, so that encoding a large write
delays no read. Plans are cached by query text, and the request for a statement's epochs also returns the
catalog version, so validating the cache costs no further round trip.

A read goes to the task's owner, and after an error at once to a holder. After 50 ms of silence it pings
the owner. Without an answer in 50 ms more it asks a holder in parallel; with one it waits 400 ms first. A
fixed 100 ms hedge would make a holder load the checkpoint for every read that is merely large. That
variant was not measured.

A view's rows are complete in memory before the first is sent. Workers return rows in different orders, so
a read cannot continue on another worker after rows have reached the client.

## Measurements

On a 32-core VM that other jobs kept at a load average of 5 (COPY) and 30 to 50 (reads).

| Decoding 78-byte GPS rows of CSV on one thread, from memory | ns per row | MB/s |
|---|---|---|
| Eight bytes at a time, with fields left in the receive buffer | 260 to 264 | 295 to 300 |
| One quoted field per row, which sent the row to the byte-by-byte decoder | 677 to 1,004 | 79 to 118 |
| The same rows, with simply quoted fields on the fast path, at a load average of 80 (unquoted rows then took 465 to 484 ns) | 518 to 546 | 146 to 154 |

The reads are `BEGIN`, `get_epoch`, a lookup or top 100 of a 1,000-row view, and `COMMIT`, at 5,000/s open
loop from 32 pgJDBC connections to one frontend. Runs alternated; each figure covers 5 seconds.

| Variant | p50, ms | p99, ms | Frontend cores |
|---|---|---|---|
| Send the next `GetEpochs` as soon as the last returns | 1.35, 1.27, 1.12 | 9.5, 8.8, 4.6 | 1.79, 1.71, 1.66 |
| Wait 2 ms first when three or more calls are active | 3.96, 3.40, 2.95 | 36.0, 11.6, 6.5 | 1.61, 1.55, 1.49 |

The guess that requests to the coordinator dominate was wrong: larger batches saved a tenth of the CPU and
more than doubled the median, so the delay was dropped. Other runs of the first variant, at a similar
load, had a p99 of 171 and 275 ms; their cause was not found.

A read costs about 330 µs of CPU, half of it in the kernel, with three context switches on the client's
thread. [Epoch leases and the result cache](epoch-leases-and-result-cache.md) later removed most of
those requests, and made the ping timeout adaptive.
