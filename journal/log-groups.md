# Log groups, and the first runs on separate machines

## Problem

All partitions were in one Raft group. Its leader received every write and sent it twice, and its three
replicas served every fetch. Five servers would only add copies. On the test machines (see
earlier-runs-on-large-clusters.md), 2 million events/s means 57 MB/s into the leader, 114 MB/s of replication and 436 MB/s
of fetches, and a machine sends 450 MB/s at most.

## Options

- Relays or non-voting replicas add read capacity only. At 10 million events/s one leader would still
  have to send 570 MB/s.
- Pipelined appends. Ratis's default appender waits for each batch's transfer and sync, so overlapping
  them might gain half. Not built: it is a constant factor, in the code that safety depends on.
- Independent groups that divide the partitions. A statement is already atomic in one partition only, so
  groups need no protocol between them. Chosen.

A group is three consecutive addresses of `--log-servers`, and a partition's group follows from its
number, so no stored format changed. The price is that the group count is fixed. A server refuses
partitions of other groups, because a client may have an outdated list.

One caller relied on a producer's sequence across partitions: a Kafka gap is reported atomically with
the position. Reporting it separately could announce a gap that another reader then fills, so each group
has an error partition instead.

## Attempts

Single runs with 300 views and about 400 workers, in order. Runs did not alternate and the machines
differ, so only large differences mean anything. Other parts of the engine also changed between rows.

| Events/s | Groups | Change | Achieved | Steady p99 |
|---|---|---|---|---|
| 2 million | 1 | 16 writers per table | 1.53 and 1.74 million | 26 and 60 s |
| 2 million | 1 | 48 writers | 1.85 million | 20 s |
| 2 million | 3 | | 2.0 million | 1.0 s |
| 2 million | 3 | Parallel reference updates; 280 s with faults | 2.0 million | 1.55 s; 2.55 s after a machine's loss |
| 10 million | 8 | Less preallocation; status calls on their own loop | 7.4 million | 46 s |
| 10 million | 16 | Two servers per machine | 7.7 million; most writers kept up | 12 s |
| 10 million | 16 | Readers leave leaders and lagging followers | 9.4 million | 3.5 s |
| 2 million | 6 | Readers compare delays | 2.0 million | 0.39 s; 2.0 s after a machine's loss |
| 10 million | 24 | The same, on 36 machines | 10.0 million | 8.4 s, and 0.57 s once caught up |

With 3,000 views at 2 million events/s, the median of `staleness_ms` was 330 to 680 ms with the first
reader policy and 12 groups, and 235 to 420 ms with the second and 10 groups. The first run's report was
lost, probably because it was still dropping its views one by one.

Small clusters were also run twice. Before the last two changes, 3 machines at 500,000 events/s needed
29 s after a machine's loss, 6 machines with one group fell 14 s behind at 1 million, and 12 machines
with two groups had a p99 of 2.65 s at 2 million.

## What was wrong

- `staleness_ms` looked perfect in the first runs, while the writers were 26 s behind. It cannot see
  rows that clients have not sent. Only the benchmark's open-loop figure shows a slow log.
- Part of that was the benchmark. A connection sends one statement per write latency, so 16 writers
  per table and one per reference table were too few at 100 ms.
- Round trips of 90 ms on Raft connections suggested BBR's pacing. Reno, CUBIC and BBR sent 1 MB in the
  same time, 15 to 49 ms by pair of machines. The tunnel is the limit.
- In five of eight saturated groups, one follower never caught up and served no reads, which moved its
  readers to the others. A group needs slack; it does not degrade gradually.
- Ratis fills 4 MB ahead of its log, and an earlier sync writes that filler. A server wrote 2.7 to 3.2
  bytes per byte of input. With 64 KB it writes about 2.4.
- One stall of 1.2 s came from measuring: the first call to 400 nodes ran its TLS handshakes on the
  frontend's read loop. Status calls now have their own loop.

## Choosing a replica

| Policy | Result |
|---|---|
| Random | A leader sent 200 MB/s, and its followers 65 to 150. Writes queued behind fetches. |
| Leave the leader, and a follower whose lease renewal is late (commit 783a7da) | Better writes, but unstable. A busy leader answers renewals late, so its followers looked lagging and their readers moved to it: 256 MB/s against 77 and 53. |
| Time two replicas every 4 s; a follower adds its real lag, and a leader 8 ms | Chosen. With 3,000 views, leaders sent 12 to 130 MB/s and followers 75 to 276. |

## Rolling restart

Three of six machines were drained, restarted and undrained at 500,000 events/s. A drain of 100 or more
views took 26 to 32 s, at four views per second, and a restart 8 s. Exactly 64 reads failed, one on each
connection of the restarted frontend, and the 22 checked answers were right. Staleness reached 5.2 s.
`RollingRestartTest` does the same for every node of a small cluster, and rebalances. Neither needed a
fix.

## What is left

- A slow machine that leads a group delays every view on its tables. Leadership should move to the
  member that commits fastest.
- A change of parallelism makes every new task load all of the old chains: 6 s for 440 MB, and 11 s for
  1 GB. The final runs set the parallelism of the largest views in advance.
- Each `CREATE` or `DROP` makes a frontend fetch the whole catalog. 3,000 views took 141 s on 8
  connections, and 47 s on 48.

## What breaks at 10,000 workers

These are extrapolations to 30,000 views; coordinator-scale.md covers the coordinator.

1. Fetches grow with the views, to 44 GB/s. That needs about 100 groups, but a task of a view with
   parallelism 2 then calls 50 of them per epoch: 10 million calls per second. Reads must be separated
   from partitioning, by caches that hold the whole log's tail. At 57 MB/s each, one per host pays once
   a host has over about 80 tasks (log-fan-out.md).
2. A log server would have a TLS connection from most workers. Those caches remove that too.
3. The catalog must be sent as changes, and `termflow.views` in pages.
