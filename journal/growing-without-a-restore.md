# Growing a cluster without a restore

## Problem

The numbers of coordinators and log servers were fixed when the first table was created. A cluster that
began with one of each, as most trials do, reached a replicated layout only through a backup.

## From one member to a group

| Option | Verdict |
|---|---|
| Ratis's `setConfiguration` | Not built. It needs no restart, but a single log server has a journal and no Raft log, so it would cover only coordinators. `VoteGuard`, the lease and the transport also take the member count as a constant |
| Append the old state as the new group's first entry | Not built. An empty member could win the first election |
| Store the old state as the new group's first snapshot | Chosen. One mechanism serves both roles. `VoteGuard` already makes empty members ask all peers and vote only for the longest log, and they then catch up as after the loss of a disk |

Ratis ignores the votes of members with an empty log once the candidate has commits, and here both
voters are empty. The transport hides that field from Ratis only while the seed file exists. Doing so
always would let a lagging member lead after the other two had lost their disks.

The price is one restart of the existing server. The conversion runs on real processes in
`ClusterRestartTest`; the simulator's Raft model has no seed, and no test injects a fault during it.

## More log groups

A partition's group was (table id + partition) mod the group count, so a new group moved nearly every
partition. Each table now keeps the count from its creation. The coordinator stores one pair (last table
id, count) per change, and a client asks again when it meets a table that is newer than its copy. An
assignment therefore never changes, and the servers' own check of it, which needed the total count on
every server, is gone. Adding a group restarts nothing.

One run under continuous writes went from 4 to 11 processes on 4 cores of a heavily shared machine, and
then killed the two original servers. Both views counted every acknowledged row. The longest write took
10.8 s during the log server's restart, and 3.8 s while the three JVMs of the new group started.

## Not built

Existing tables do not use a new group. That needs either partitions added to a table, which every
running view must begin to read at a common cut, or a handover of a partition with its write ids between
two Raft groups. Removing a group needs the same handover.
