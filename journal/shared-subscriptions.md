# Subscribers share their epochs, and memory limits the connections

**Problem.** Each subscriber asked the coordinator, read the workers, netted and encoded by itself, and could not filter. 4,950 subscribers on five
frontends lagged by 5 to 15 s at 100 changes/s. A frontend took 1,000 connections. The target is 10,000 subscribers with their own filters and as
many readers on 4 cores, with every change delivered within 0.25 s of its commit.

**Limit.** At 3.3 epochs/s, 10,000 subscribers need 33,000 socket writes per second, since every epoch has an end marker. At an assumed 10 µs each, that is a third of
a core. Encoding 200,000 rows/s is less. A frontend that evaluated every filter on every change would process 400 million rows per second.

## Design

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Who reads an epoch | A cache of steps by (view, epoch). The first subscriber starts the read, and the others wait for it. Subscribers that lag or resume together share in the same way | A feed per view that pushes into queues: it needs a limit per queue, and a second path for catching up |
| What is indexed | The epoch's rows, sorted by each key that 16 comparisons have asked for. A filter probes them, and is then evaluated on the candidates | An index of the filters. It is the same join with the sides exchanged, but ranges need an interval tree that changes with every connection, and it serves no snapshot. Each subscriber wakes for the end marker anyway |
| Threads | Platform threads for 256 connections, then virtual threads | Only platform threads: two frontends would need 20,000 process ids. An event loop: every statement is blocking code |
| Signals | `pg_terminate_backend` acts on the final rows of its query | A volatile function: the optimizer could evaluate it below a filter or `LIMIT` |
| Pids | 11 bits of a hash of the node id, and a counter. A signal fails if two frontends have the pid | Numbers from the coordinator, which would need replicated state |

A virtual thread is not preempted, so it parks at a cancellation point after 10 ms, and there are at least 16 carrier threads.

## Measurements

All are of `termflow-bench screens`, with no wrong answer, failed read or ended subscription. Those on a busy machine are single runs, in which the clients shared the 4 cores.

| Change | Setting | Before | After |
|---|---|---|---|
| Shared snapshots from 16 concurrent ones on, and a radix sort in place of a boxed one, which had a fifth of the profile | Busy machine; a view of 200,000 rows | 37 snapshots/s | 132 |
| No second wait after the wake-up | Busy machine; one frontend, 4,000 subscribers, 1,000 reads/s | 1.15 cores; lag p99 161 ms; read p99 75 ms | 0.93; 85; 16 |

The second wait found that 200 ms had passed, and ran the check for a closed socket: a timed read, an exception and another context switch for each subscriber and epoch.

Before that fix, with the servers on 4 otherwise idle cores, 10,000 subscribers and 9,500 readers, three runs each:

| Variant | Frontend cores | Lag p50; p99, s | Read p99, s |
|---|---|---|---|
| `COPY` | 3.1 to 3.5 | 0.12 to 0.15; 0.44 to 1.38 | 0.46 to 1.89 |
| Waking all subscribers at once, not 16 at a time | 2.9 to 3.4 | 0.12 to 0.15; 0.62 to 1.34 | 1.14 to 2.01 |
| Server-sent events, which have no such check | 2.5 to 2.9 | 0.06 to 0.08; 0.36 to 1.14 | 0.23 to 0.93 |
| Three worker kills | 3.0 to 3.1 | 0.13 to 0.19; 0.57 to 1.38 | 2.6 to 9.7 |

The cores were saturated, so these runs show no gain from the paced wake-up. Four carrier threads, waves of four, and no platform threads made no difference either (one run each).
Most runs had one stall of 0.5 to 1.4 s. A full collection of the frontend is the suspect; it was not logged.

A heap histogram with 6,000 connections had 295 MB in all, with the caches, of which 59 MB were stacks. The limit assumes 40 KiB per connection. The 56 KiB more for TLS are an estimate.

## What failed

- **Reclaiming slow subscribers only when the budget was full.** 48 stopped subscribers with epochs of 12 MB exhausted a heap of 240 MiB first. Epochs are now measured by their
  arrays, and subscribers hold at most a quarter of the budget.
- **Pushing the whole filter of a snapshot to the workers.** A costly one stopped a worker's thread for 14 s, and reset unrelated views. Subscriptions now use the planner's rule for cheap conditions.
- **Reporting 57P01 for every termination.** `INSERT; FLUSH` had stored its row, and the class tells a client to retry. Such a session now ends with 40003.
- **The JDK server's response timeout** ends any long response, so `WriteTimeouts` limits each write instead. Its connection limit had also bounded the memory of requests before their login, which `RequestExecutor` does now.

**Tests.** `tests/subscriptions` compares 400 filters on 11 types with their queries, and runs Chromium through the loss of a frontend. `tests/sessions` compares the
visibility and signal rules with PostgreSQL 15, and fills a frontend.
