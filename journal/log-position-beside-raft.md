# The position of a single log server, beside Raft

## Problem

Since [LOSS-14](bugs/loss-14-older-copy-of-single-node.md), a single log server acknowledged a write only after the coordinators had committed its
position. The median write rose from 6 to 27 ms. Timers in the server, at 600,000 events/s on four shared cores, gave these medians for consecutive 10 s periods:

| Rows | Journal | Waiting for the coordinators | Total |
|---|---|---|---|
| 1.0 to 1.6 ms | 0.6 to 1.9 ms | **3.1 to 12.0 ms** | 5.3 to 18.9 ms |

A Raft entry costs the three coordinators about 2.4 ms of CPU time and 55 context switches, many of them in sequence, so it suffers most from
contention. With 600 small writes per second they used 1.2 cores.

## Options

| Option | Result |
|---|---|
| A shorter or longer interval between entries | Only trades latency for cores |
| Record a position in advance, or during the journal's sync | Wrong: after a power loss, a current directory would look like an older copy |
| Keep the position in the leader's memory, or on its disk alone | Weaker: a power loss, or the rollback of the leader's machine with the log, would hide a lost write |
| Every coordinator syncs it in a file of its own | Chosen |

## Why it protects the same

- A write is acknowledged when *all* coordinators have synced the position, or else after the Raft commit as before. Each of them refuses the request unless it
  names its current group.
- Before the leader admits a restarted server, it reads a *majority* and commits the highest position. One of those has it even if a minority has an
  older or empty disk.
- The leader also commits its own file every second, so the position outlasts the replacement of all coordinators while the log is down.
- A position carries the random id of the server's process, which the admission records. After an abandoned log was replaced, its higher positions no longer count.

`OlderDiskTest` has a case for each of the last three. All three failed with the majority's read, the periodic commit and the comparison of ids removed.

## Gain

600 writes of 100 rows per second, three coordinators, four shared cores; one run each.

| | Coordinators' cores | Median write, in the second to fourth period of 25 s |
|---|---|---|
| Raft entries | 1.21 | 8.7, 5.0, 7.6 ms |
| Files | 0.55 | 7.6, 4.7, 6.5 ms |

With the reference views at 2 million events/s on an idle machine, the median went from 18 to 13 ms, together with the other changes of [disk-bytes.md](disk-bytes.md).
That is not yet the 6 ms. Each `COPY` also confirms its catalog version with the leader, and the rounds
are up to 5 ms apart. The files add three flushes per round, so the disk had 2,510 flushes per second instead of 2,108.

## A second reset after a partition

The change shifted the simulation's random numbers, and `DegradedMachineTest` then failed. Without it, 2 of 24 other seeds failed too: a view with both tasks on a host that
reached no worker replaced only one of them. Both now move, and 48 seeds stay within 2.71 s. A first rule moved both ends of any link whose ends had equally many
broken links. It also moved healthy tasks, whose restore then waited 1 s for an unreachable holder, in 16 of 48 seeds.
