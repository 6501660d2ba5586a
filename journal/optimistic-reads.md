# Reading while the epoch is being confirmed

## Problem

With 32 pgbench clients on 10 cores, a view's read by key reached 15,700/s against PostgreSQL's 78,700, and four cores were idle.
A read waited for the coordinator's confirmation of the catalog and the epoch, and only then asked the worker or the log.

## Roofline

PostgreSQL's rate gives two limits: 32 clients in a closed loop need a latency of 0.41 ms, and 10 cores allow 127 µs of CPU time per read, the client's included.

One read by key of a view took this, with three coordinators. The counts are voluntary context switches.

| Step | Threads that wake | Alone | Among 32 clients |
|---|---|---|---|
| The request | The connection's | 1 | 1 |
| The confirmation | The frontend's loop twice; the leader's loop twice, its confirmer twice and a follower; the connection's | 8 | 1.7 |
| The rows | The frontend's loop twice, the worker, the connection's | 4 | 1.3 |

Twelve of these were serial, at about 70 µs each on this virtual machine. Under load all but those of the connection's thread are shared.
A read sends eight messages alone. Among 32 clients, the coordinator's four are shared by about ten reads.

In the frontend's profile, parking and unparking were 23% of the CPU time, and the client's socket 15%. The rest was flat: binding the parameters 4%, starting the worker's request 4%,
the memory budget 3%, the result cache 2%, privileges 1%. A read allocated about 13 KB, and the collector took 1 µs of it, so allocations were left alone.

With a thread per connection, the minimum is two switches of that thread: one for the request, and one for the cluster's answers.
The minimum latency is that of the slower of the two round trips, and not their sum.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Chain the confirmation and the read on the event loop | It saves a switch, but the round trips stay serial |
| Prefetch the rows, and leave the statement as it is | It repeats the choice of tasks, the cache and the index outside the executor, for views, joins and tables |
| Let the workers confirm their epoch | A task does not know that a later epoch has committed until it is told, so each commit would have to revoke |
| **Run the whole query on the assumed catalog and epochs, and validate** | One mechanism for all queries of views and tables |

- **Why it is linearizable.** The confirmation is requested after the statement has arrived. Rows and errors, also a refused privilege, are returned only if it has the assumed catalog version and
  an equal status of every view. A committed epoch is immutable, so the outcome is the one that the serial order gives. A table's read is confirmed by the log, while the catalog is known to be unchanged.
- **One park.** Every wait of the query also waits for the validation (`Cancellation.runWithPrecondition`). So only the work before the first wait is speculative, and a failed validation cancels the worker's request.
- **After a mismatch** the query runs again on the confirmed epochs, without another confirmation. After a catalog change it takes the serial path, which cannot be starved.
- **Only epochs reported in the last 20 ms are assumed.** For a view that is read once per second the assumption would always be wrong, and an old epoch makes the worker load a checkpoint.
  The clock only limits wasted work. The 20 ms are an estimate, a third of the shortest epochs.
- **A call that arrives during a confirmation does not wake the loop**, because it has to wait for the response anyway (`EpochClient.submitFromAnyThread`).

## Measurements

300,000 rows, uniform keys, 2,000 changed rows/s, 3 coordinators, 3 workers and one log server. All nodes and pgbench shared four cores with other jobs, at a load average of 60 to 120.
The old and the new build alternated, three runs of 3 s each. CPU time is per read, without the JIT compiler and pgbench. The rates are noisy, and say nothing about 10 idle cores.

| Read | Build | Reads/s | Frontend, µs | All nodes, µs | Switches in the frontend; in all nodes |
|---|---|---|---|---|---|
| View, 32 clients | Old | 6,000, 8,100, 9,700 | 109, 102, 95 | 171, 155, 142 | 3.4; 4.2 |
| | New | 8,200, 12,700, 11,600 | 87, 78, 79 | 146, 122, 122 | 2.3; 2.9 |
| Table, 32 clients | Old | 10,800, 9,900, 12,400 | 99, 103, 96 | 153, 160, 145 | 4.0; 5.4 |
| | New | 15,700, 12,200, 18,800 | 81, 80, 75 | 125, 127, 116 | 2.9; 4.1 |
| View, 1 client | Old | 886, 714, 665 | 243, 272, 288 | 606, 693, 754 | 6.8; 14.5 |
| | New | 988, 849, 827 | 235, 257, 258 | 667, 746, 759 | 5.1; 12.6 |
| Table, 1 client | Old | 1,044, 14 (starved), 425 | 215, -, 318 | 532, -, 899 | 7.1; 17.2 |
| | New | 1,212, 585, 546 | 178, 293, 308 | 498, 852, 860 | 5.9; 15.8 |

The two changes were timed only together. By thread, the overlap takes the connection's switches from 3.0 to 2.0. The omitted wake-ups explain the other 0.15 of a table's read.
One client's read of a view costs no less in all: the new coordinators took more CPU time for the same messages, perhaps because their JVMs were younger.

## The kill that delayed indexed reads by 4.2 s

`termflow-bench reads --vehicles 4000000 --kill --warm-up 4 --seconds 8` repeated it on four busy cores: six kills cost 35 to 319 ms, and the one during `TOP_JOIN` 19 s.
That standby was promoted with 162 MiB, and the others with 187 MiB or more, so it lacked one index. It had been created by the kill 12 s earlier, and saturating reads leave a standby an eighth of its worker.
The run with the 4.2 s left no logs, so its cause is inferred.

All 32 readers then scanned 2 million rows. Their steps also build the index, but each scan ran to its end after the index was ready. Now a scan continues with the index's rows that it has not passed
(`IncompleteIndexTest`). In four kills during `TOP_JOIN`, the two standbys with incomplete indexes (154 and 165 MiB) delayed reads by 6.3 and 2.9 s, and the complete ones by 0.5 and 0.4 s.
These are single kills under different loads, so they do not show the size of the gain.

A wrong guess: readers try the first holder without a task, and two large standbys cannot both be there, so reads might load a checkpoint instead.
But the holder policy follows the standby, and seven kills of task 0 with lookups by an index cost at most 0.33 s. Kills of task 1 were not tried.

## Not done

- The rate on 10 idle cores was not measured. By the CPU time above, PostgreSQL's rate is still out of reach.
- A confirmation wakes seven threads in series. Sending the probe from the leader's loop would save two, and asking the leader and a follower in parallel two more.
- The connection's thread still parks once. Removing that needs statements that suspend on an event loop.
- A log server passes each batch of reads to its leader's loop and back, and decodes the table's definition for each.
- Transaction blocks, and queries of system tables or of a source's tables, take the serial path.
- A second kill before the new standby has its indexes still delays indexed reads for the rest of the build. Indexes are built in the order of their declaration, and not the awaited one first.
  The standby of the surviving task also moves, and is loaded again, a few seconds after the killed worker returns.
- The simulator runs `EpochClient` and `ViewReader`, but no SQL session. `OptimisticReadTest` scripts the coordinator instead.

## Not tested

The machine's load average was 125 to 230 during the tests.

- `test_reads_never_go_backwards_across_frontends` also passed with the validation removed, probably because few of its reads were within 20 ms of each other. The other two tests of its file
  do fail without the validation. `OptimisticReadTest` was added later, and fails at its fourth read without the comparison of the epochs.
- `history/audit_under_faults` failed with seven commit gaps of 2.3 to 4.2 s (`P4_COMMIT_GAP`), and reported no wrong read. It was not repeated, and not run on the old build.
- The three long cases of `SimulationTest` did not finish. `ClockFaultTest`, `CheckpointLossTest`, `DiskFormatTest`, `FormattingTest` and `ModuleDependencyTest` gave no result, and the end-to-end tests of other features were not run.
- A frontend with five or more processors, which fetches rows on other loops than the one that confirms, was not run.
- `test_optimistic_reads.py` passed once. Three of its setup statements were then split in two, and it was not run again.
