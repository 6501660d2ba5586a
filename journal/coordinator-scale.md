# One coordinator leader for 1,000 workers and 3,000 views

## Problem

At that size the leader's loop was saturated. It should be under half busy, with a failover that adds
under 2 s, or else the views must be sharded over several Raft groups.

## Profile

`sendto` and Netty's write path were 51% of the loop, and `recvfrom` and `epoll` 10%. Encoding and
decoding were 7%, and applying entries 6%. Each barrier and acknowledgement is a system call of its own,
because a worker's six tasks have unrelated phases.

| Option | Verdict |
|---|---|
| Align the phases, to batch messages per worker | Not built. Views overlap on workers, so all would share one phase, and the load would come in bursts |
| One barrier per view, forwarded by its first task | Not built. It halves the sends at best, and adds a hop to every epoch |
| All sockets on other threads | Not built. Every read would pay two more hand-overs |
| Move only the sessions' sockets, and only from 500 sessions | Chosen |
| Several Raft groups | Not needed at this size |

A moved connection keeps its state and callbacks on the loop. `SocketRelay` hands over writes in
batches of up to 64, and received bytes every 2 ms; commits wait up to 20 ms for an entry anyway.

A new leader also scanned all views for each registering worker, and ranked all workers for each
adopted task's holders. It now has an index by member, and updates 640 holder policies per second
after the adoption. These two were not measured separately.

## Measurements

`CoordinatorBenchmark`, with 5,000 reads per second, in one JVM on 14 cores shared with other jobs (load
average 17 to 72, which explains the read latencies). Ranges are over the 10 s rounds of one run.

| Workers, views | Commits/s | Loop | Per commit | Socket threads | Read p99 |
|---|---|---|---|---|---|
| 1,000, 3,000, before (with a profiler) | 7,700-9,800 | 0.77-0.93 cores | 95-101 µs | | 140-400 ms |
| 1,000, 3,000, after | 8,900-10,100 | 0.31-0.45 cores | 34-45 µs | 0.47-0.64 cores | 20-277 ms |
| 400, 300 (nothing moved) | 1,000 | 0.26-0.32 cores | 260-317 µs, reads and heartbeats included | | 4-9 ms |

The total CPU time is unchanged. A commit takes 4 messages and 125 bytes of Raft log, and Ratis uses
0.23 to 0.38 cores on all three members together. These runs still had five heartbeats per worker and
second.

After stopping the leader, the longest interval between two barriers of any view was 1.05 s and 1.29 s
in two runs at 3,000 views, and 0.75 s at 300, against 0.3 s normally. Nothing was reset. All members
share a JVM here, so the new leader's code was already compiled.

## What breaks at 10,000 workers

These are extrapolations to 30,000 views and 100,000 commits per second, in the expected order.

1. The loop needs 3.5 cores, so it saturates near 8,000 views, and epochs lengthen to 600 ms. Views
   must then be sharded by id over about eight groups. Their controllers share only membership and
   placement, which would stay in one group and publish deaths to the others.
2. Sessions per shard would multiply the connections. A coordinator already has three per worker, so
   30,000 descriptors; with shards, one relay per host should carry its workers' messages.
3. Placement is linear in the workers for each task, and builds its load table from all views. The loss
   of a host with 100 tasks costs millions of steps, in which the loop commits nothing. It needs a
   maintained table and a sample of candidates.
4. A failover brings 10,000 registrations and 60,000 repeated acknowledgements to one loop, which
   extrapolates to 3 to 5 s. Holder policies would take 94 s to refresh.
5. The Raft log grows by 12 MB/s, so a snapshot is due every 5 s, and it is encoded on the loop.
   `termflow.views` and the metrics also list all views in one turn of the loop.
