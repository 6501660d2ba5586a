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

Separate 8-core virtual machines with TLS, on a tunnelled network: three log servers, one frontend and one
client with 96 connections. These are other machines than those of the first paragraph. Each rate ran for
6 s, in this order of runs. The machines differed widely, and the leader could not be chosen.

| Design | Leader, and what it sent to both followers in a plain TCP test | Highest rate | p99 at 1 million rows/s |
|---|---|---|---|
| Row files | B, 69 MB/s | 1.07 million rows/s, 70 MB/s | 187, 200, 857 ms |
| Entries carry rows | C, 163 MB/s | 1.19 million, 78 MB/s | 5,574, 2,267 ms |
| Row files | A, 370 MB/s | 2.01 million, 131 MB/s | 59, 240 ms |
| Entries carry rows | A, 370 MB/s | 1.40 million, 91 MB/s | 4,269, 946 ms |

Only the last two rows compare the designs: 44% more. 131 MB/s is 71% of what that leader's links allow,
but with a p99 of 1 s, so the target of 70% within 100 ms is missed. The runs with row files also had the
time slices below, which do nothing without readers. The leader sends every byte twice and is now the
limit. Forwarding from one follower to the next would halve that, and was not tried.

With four writers, the leader was killed, frozen, killed and wiped, and killed again. The longest write
took 0.67, 0.63, 0.48 and 0.63 s, and the table and a view held exactly the acknowledged rows.

## Fetches in time slices

Writes and blocks arrive on the loops that serve fetches, and waited for every fetch that had arrived
before them. Fetches now run in slices of 2 ms, with the sockets read in between. A port or loop for
writes alone would isolate them fully, but needs a second address per server.

`LogLoadBenchmark` at 600,000 rows/s on the shared machine could not show a gain: the write p99 was 143,
92 and 92 ms without slices, and 151, 87 and 40 ms with them.

On 4 cores of a separate machine, overloaded with 2 million rows/s and 580 readers, in alternating runs:

| p99 | Without slices | With slices |
|---|---|---|
| Writes | 18.0, 22.2, 14.7 s | 7.7, 4.4, 0.13 s |
| Fetches | 0.62, 0.61, 0.36 s | 1.59, 1.27, 0.87 s |

Fetches pay for it, partly because more rows arrive. Staleness is the sum of both, so the slices stay.

## What went wrong

Taking a snapshot was at first one of the ordered steps, including its syncs. Entries then waited behind
it on the leader too, whose appends complete on the assumption that they are applied. The simulator
reported a missing write result within two seeds.

## A later review: a majority for each block is not enough

Each block waited for its own majority. With followers that failed in turn, one had the first blocks of
an acknowledged statement and the other the rest. Peers supply only applied rows, so after the leader's
loss neither could apply it, and the group stopped for good. A statement now needs a majority of
replicas that each have all of its blocks. Fetching blocks by address would also work, but needs a second
way of copying, because a peer can have the rows only in a segment.

| Also found | Change |
|---|---|
| A follower acknowledged a block, lost its disk and reported recovery before the statement committed | Its first read lease waits for the statements in progress |
| A peer never supplied its open tail, so a snapshot installation could wait forever | The request seals the tail |
| A block whose sync had failed was trusted after a restart (by reading; no test) | It is written again before the sync |
| A follower with all entries but few rows could be elected, and stopped writes while it copied | It passes the leadership on after 300 ms |

The tests had missed these because the audit made about one `COPY` in 600 large, the simulator one
statement in one seed of 25, and every fault ended with the server's return. `RowFileFaultTest` requires
progress without the lost leader, and 4 of 11 simulator seeds now use row files for most statements.

A follower whose disk is full still cannot apply the entries that would free space.
