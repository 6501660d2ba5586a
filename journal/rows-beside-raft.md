# Rows beside Raft

## Problem

A replicated log group was the limit of a whole cluster. On three separate machines, with no readers, it
saturated at 1.60 million rows/s, which is 104 MB/s of log. Each disk was then writing 210 MB/s, its
limit: every byte went to the Raft log and again to a segment. Ratis's appender also has one request in
flight per follower, so a transfer never overlapped the follower's sync.

## Options

| Option | Verdict |
|---|---|
| Entries carry the rows | The design up to commit a25e89a. It remains for statements of up to 64 KiB, where one sync beats two and small blocks must be merged anyway |
| Ratis's state machine data, which the application stores itself | Not built. It writes once, but keeps the appender's single request and its copies, and neither the single server nor the simulator would run it |
| The leader appends to the partitions' segments on all replicas, and Raft commits the end offsets | Not built. It needs a sync per partition, and every change of leader must truncate segments, which today hold only committed rows |
| Blocks go to row files at addresses that the leader chooses, and the entry holds the addresses | Chosen; commit 64c34560 |

An address is used once, by one leader, and a block has no effect until an entry names it. Transfers
therefore need no order, term or truncation. A segment gets a small frame that refers to the block, so
reads, retention and copying between replicas work as before. A table's partitions share a file and its
sync, and tables do not, so one table's retention pins no other's rows.

The costs: a large statement takes two round trips and two syncs in sequence. A follower can hold an
entry without its rows, so applying became asynchronous. It waits 400 ms for the blocks, then looks on its
disk, and then copies from a peer by offset. If such a follower is elected, it leads only after that copy.

## Measurements

`termflow-workload ingest`: `COPY` of 2,000 telemetry rows, 139 bytes each as CSV and 65 in the log.

Three replicas on 4 cores of a heavily shared machine, 3.2 million rows (208 MB), three alternating runs:

| | Entries carry rows | Row files |
|---|---|---|
| Bytes written per replica | 489, 481, 451 MB | 243, 284, 241 MB |
| CPU time of the three servers | 18.6, 19.3, 18.9 s | 19.5, 19.3, 19.9 s |
| Write p99 | 135, 136, 173 ms | 252, 70, 148 ms |

We expected CPU time to fall, and it did not. At this rate it is mostly the compiler and the fixed cost of
each Raft entry and sync. The frontend spends four times as much on parsing as on encoding and sending;
a quarter of its samples are in the dictionaries of text columns. That was not changed.

With four writers, the leader was killed, frozen, killed and wiped, and killed again. The longest write
took 0.67, 0.63, 0.48 and 0.63 s, and the table and a view held exactly the acknowledged rows.

## Fetches in time slices

Writes and blocks arrive on the loops that serve fetches, and waited for every fetch that had arrived
before them. Fetches now run in slices of 2 ms, with the sockets read in between. A port or loop for
writes alone would isolate them fully, but needs a second address per server.

`LogLoadBenchmark` at 600,000 rows/s on the shared machine could not show a gain: the write p99 was 143,
92 and 92 ms without slices, and 151, 87 and 40 ms with them.

## What went wrong

Taking a snapshot was at first one of the ordered steps, including its syncs. Entries then waited behind
it on the leader too, whose appends complete on the assumption that they are applied. The simulator
reported a missing write result within two seeds.
