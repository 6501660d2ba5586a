# Memory of frontends, log servers and coordinators

## Problem

Four inputs within every documented limit ended a node with `OutOfMemoryError`, with 2 GiB heaps:

| Input | Cause |
|---|---|
| `UPDATE` that adds 3,000 bytes to 1 million rows | The size check ran after all new rows were built. The client retried on the next leader, which ended too |
| Six `COPY` of 150 MB | A statement was charged for its decoded rows, but held up to six copies of them |
| `string_agg` of 2 GB, or a running one | Operators were measured between steps, and one step could allocate any amount |
| 600 zstd records of 900 KB in Kafka | The consumer bounds a poll by record count and by compressed bytes only |

## Decisions

**Intermediate values.** Passing an account through every kernel and operator would change hundreds of
signatures. Nearly all data-dependent allocation is the growth of one builder, `BytesVectorBuilder`, so
that one place charges a `ScopedValue`, and the charge is released when the step ends. Garbage within a
step counts, which errs on the safe side. A frontend also catches `OutOfMemoryError` on statement and
Kafka threads, for what no reservation can precede, such as one record that decompresses to gigabytes.

**Kafka.** `max.poll.records = 1` bounds a poll but gives up batching, and the setting cannot change
while the consumer runs. A deserializer sees each record after decompression, and when it throws, the
consumer returns the earlier records and offers that one again. `PollLimiter` uses that as a byte limit.

**Refusal or delay.** A log server answers `53200` if a statement could never fit, and the retryable
`57P03` if others hold the memory. A frontend always refuses: two half-received `COPY` statements that
wait for each other's memory would deadlock.

**Tables with a primary key.** The rows were one `TreeMap`, limited to 1 GiB. An embedded store was not
tried: it needs real files, so the simulator could not run it, and a durable one is wasted on an index
that is rebuilt from the log. A hash index needs a hash that agrees with SQL equality for `jsonb`,
`numeric` and `char`. Pages of consecutive keys need only the comparison that existed. The lowest key of
each page stays in the heap, which is about 1% of the rows' size.

**Fetch responses** that wait in sockets are measured before each fetch. Above a limit, responses shrink
to one block per partition. Delaying them would let one slow reader hold all others.

**Catalog.** A coordinator leader admits a relation only if 32 times the encoded size of all
definitions fits its budget. The factor is an estimate, not a measurement.

## Result

The four inputs now give `53200`; two successes and four `53200`; `54000` and `53200`; and 600 rows.

A table of 4.2 million rows, 1.4 GB as objects, on a log server with a 512 MiB heap (4 cores of a shared
machine, one run): 35 s to load, 7 ms per `UPDATE` of a random key, 6.6 s for 50,000 random upserts, and
13 s for the first write after a kill.

## Left open

- A base of a table with a primary key is part of one statement, so a table that is too large for
  that is never compacted.
- The first write after a failover rebuilds the pages from the log, so it takes time in proportion to
  the table.
