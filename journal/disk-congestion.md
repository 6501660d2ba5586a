# A congested disk

## Problem

When checkpoints filled the disk, all views were 13 s stale, although their epochs committed within 0.43 s. The writes were late.

A sync took only tens of milliseconds, but one thread of the log wrote the row files of all tables in turn, 1 MiB at a time, and synced each. It competed with 24
workers, so it had one request in 25. And each client connection waits for its write. The benchmark has 16 per table, and sends 200 statements per
second and table, so any latency above 80 ms becomes a backlog without limit. That backlog is in the load generator, and it also explains
the late writes under CPU contention.

## Options

| Option | Result |
|---|---|
| I/O priorities | Not tried. They order only the kernel's queue, and a virtual disk accepts every request at once |
| The log writes up to four files at a time, 2 MiB per request | Built. Not timed by itself |
| Fair queuing of the stores, with a window of bytes per worker | Not built. Holders would delay one delta differently, which starts bypasses and so more copies. With two epochs in flight, a delay also adds more staleness than the same saving by a longer interval. And a window starves beside another program's load |
| A limit per view, from the delay of the syncs | Built |

## The limit

Each worker subtracts its fastest sync, and 10 ms per MB, from the duration of a write. While the rest exceeds a target, the limit halves every second.
The target rises as the limit falls, so that workers which see one delay reach one limit, whatever their history. Each sample counts for at most one
step per second of its duration, so a single stall changes little.

A task reports how long its delta takes at that limit, and the leader opens the view's next epoch after the sum of those times. Longer epochs
never lower a view's throughput, so a disk that is slow for another reason costs the largest writers up to 2 s of staleness, and nothing more.

## Measurements

32 `untuned` views, 4 workers, 200,000 events/s on four shared cores, on a loop device with a cgroup's limit on writes. The log took 11 MB/s. One run each.

| Device | Pauses | Events per second | Workers, MB/s | Write p50, p99, ms | Staleness p50, p99, s | Views with a p99 over 1 s |
|---|---|---|---|---|---|---|
| Unlimited; it received 19.5 MB/s | On | 200,000 | 4.1 | 18, 44 | 0.19, 0.36 | 0 |
| 18.2 MB/s | Off | 200,000 | 4.0 | 38, 189 | 0.22, 0.49 | 0 |
| | On | 200,000 | 3.5 | 33, 104 | 0.24, 0.72 | 1 |
| 16 MB/s | Off | 193,000 | 3.6 | 159, 3,035 | 0.72, 3.48 | 17 |
| | On | 200,000 | 2.7 | 76, 306 | 0.38, 1.89 | 4 |

With a shortage of 6%, larger group commits absorb it too, and the pauses only trade the staleness of a few views for faster writes. With 18%, they
keep the writes from falling behind. The first and the third row had an earlier build than the others. One more run without pauses at 18.2 MB/s shared its
cores with a compiler, and had a p99 of 1.23 s.

The limit leaves out initial loads, repairs and views with a `freshness`, and a worker does not see the congestion of its holders' disks.
