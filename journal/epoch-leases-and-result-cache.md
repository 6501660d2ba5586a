# Epoch leases and the result cache

The leases were later removed, because they [trusted clocks](bugs/wrong-23-leases-trust-clocks.md).

## Problem

A read took a round trip to the coordinator leader and one to each task, with four thread hand-offs in
the frontend. 5,000 reads/s cost about 420 µs each in the frontends, and woke the workers up to 10,000
times per second. Profiles were flat: on this virtual machine a blocking socket read costs 55 µs, a write
that wakes its receiver 60 µs, and the code between them runs with cold caches. So the aim was fewer
messages, not faster code.

## Learning the epoch without a request

| Option | Verdict |
|---|---|
| Send only what changed in `GetEpochs` | Not built. The cost is in the wake-ups, not the payload. |
| Cache an answer for a few milliseconds | Breaks P3 across frontends. |
| Lease each view on demand | Not built. With Zipf reads and 300 ms epochs, an estimated quarter of the reads are a frontend's first in their epoch. |
| Revoke while Raft appends, and delay revealing the commit | Not built. It saves a round trip per commit, but every response that shows an epoch (`FLUSH`, subscriptions, system tables) needs a gate, and a frozen frontend blocks the others' reads. |
| Revoke before the append, and push the new epoch afterwards | Chosen. Whatever is applied is safe to reveal, and no read ever waits for another frontend. |

The cost is one round trip to the slowest busy frontend per Raft entry, and 220 ms once when a frontend
fails or the leader changes. A closed connection does not end a lease, because the frontend may not know.
The frontend keeps one request open, which is at once the renewal, the confirmation and the channel for
pushes; its lease counts from sending that request.

`EpochLeaseTest` detected four of five mutations: no wait for confirmations, granting a view with a
pending commit, no revocation for catalog changes, and a shorter expiry at the leader. Removing the new
leader's wait survived, because a simulated election outlasts a lease; that wait now has a direct test.

`model/leases.pml` checks the protocol exhaustively, with elections that take no time: 8.2 million states
in 26 s, and each of six variants without a safeguard violates P3. A first version with three leases
that were never removed did not finish in 280 s; two reusable ones allow any number in sequence.

## Caching

A committed epoch is immutable, so the cache needs no invalidation. It has two levels.

- **Results**, with their wire encoding, by plan identity and parameters. The first version used the
  bound plan as the key. Hashing it was slow, and a plan with a 16 MiB literal escaped the memory bound.
- **All rows of a task**, which then serve any filter. The frontend sends a budget of 2,000 values per
  scan that it expects in the epoch, and the worker decides whether its rows fit. This needs no probe and
  no stored size. The budget is an estimate. It was 3,000 in the runs below, with every value counted
  alike. At full load, reads then took over 1.1 worker cores, mostly to compute `numeric` columns for
  whole tasks and for the candidates of a top 100. Such a value now counts as 15, and a top-N reads
  only the sort columns of its candidates. These two corrections were not timed.

Pushing small results from the workers at each commit was not built: it would send 4,000 messages per
second to save at most the 2,000 requests that remain.

## Measurements

300 views, 4 workers, 20,000 events/s, 5,000 scheduled reads/s, 40 s after a warm-up of 60 s, in
alternation. Other jobs kept the load average at 45 to 97 on the 14 cores used, so no run says anything
about latency on a machine that is not overloaded. CPU time includes writes and the JIT compiler.

| Version | Reads/s | Frontend cores | µs per read | Worker cores | Coordinator cores | p50 | p99 |
|---|---|---|---|---|---|---|---|
| Before | 3,701 | 1.62 | 438 | 1.43 | 0.26 | 3.0 s | 13 s |
| After | 4,917 | 1.39 | 283 | 1.21 | 0.22 | 2.4 ms | 0.58 s |
| Before | 4,996 | 2.08 | 417 | 1.44 | 0.30 | 1.6 s | 4.0 s |
| After | 4,583 | 0.95 | 208 | 0.96 | 0.12 | 1.0 s | 5.3 s |
| Before | 1,566 | 1.16 | 740 | 0.93 | 0.15 | 21 s | 34 s |
| After | 4,867 | 1.16 | 238 | 1.11 | 0.15 | 0.14 s | 1.6 s |

The two changes were timed only together. By their own counts: in the simulator, over 90% of reads need
no request to the leader. In the first two runs, half of the statements had a cached result, and 69 to 79%
of the remaining task scans were served from the cache, which leaves 0.24 to 0.39 worker requests per
read. Views are larger at 2 million events/s, so expect more requests there.

## What did not help

These compare the two frontends of one run, so that both saw the same noise.

- A virtual thread per connection took 20 to 33% more CPU.
- Pinning a frontend to one core saved about a quarter, which estimates what warm caches can give. A
  single thread that serves all connections would get that and fewer wake-ups, but a statement would have
  to suspend at each cache miss. It was not built.

A third of a frontend's CPU is now the client's socket, at one read and one write per round trip.

## Hedging under overload

The profile of an overloaded run showed workers loading results from checkpoints although none had
failed: any owner that was descheduled for 100 ms made its holders do so. The ping timeout now follows the
slowest recent answers, from 50 to 600 ms. Reads share one ping per worker, so only the first read of a
frozen worker waits for it. This was checked in the simulator, and not timed.
