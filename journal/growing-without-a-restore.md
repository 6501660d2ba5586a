# Growing and shrinking a cluster without a restore

## Problem

The numbers of coordinators and log servers were fixed when the first table was created. A cluster that
began with one of each, as most trials do, reached a replicated layout only through a backup.

## From one member to a group

| Option | Verdict |
|---|---|
| Ratis's `setConfiguration` | Built later (below). It needs no restart, but a single log server has a journal and no Raft log, so it would cover only coordinators. `VoteGuard`, the lease and the transport also take the member count as a constant |
| Append the old state as the new group's first entry | Not built. An empty member could win the first election |
| Store the old state as the new group's first snapshot | Chosen. One mechanism serves both roles. `VoteGuard` already makes empty members ask all peers and vote only for the longest log, and they then catch up as after the loss of a disk |

Ratis ignores the votes of members with an empty log once the candidate has commits, and here both
voters are empty. The transport hides that field from Ratis only while the seed file exists. Doing so
always would let a lagging member lead after the other two had lost their disks.

The price is one restart of the existing server. The conversion runs on real processes in
`ClusterRestartTest`, which kills the log server once its seed is stored. `MemberChangeTest` interrupts it at
other points. The simulator's Raft model has no seed.

## More log groups, for new tables

A partition's group was (table id + partition) mod the group count, so a new group moved nearly every
partition. Each table now keeps the count from its creation. The coordinator stores one pair (last table
id, count) per change, and a client asks again when it meets a table that is newer than its copy. An
assignment therefore never changes, and the servers' own check of it, which needed the total count on
every server, is gone. Adding a group restarts nothing.

One run under continuous writes went from 4 to 11 processes on 4 cores of a heavily shared machine, and
then killed the two original servers. Both views counted every acknowledged row. The longest write took
10.8 s during the log server's restart, and 3.8 s while the three JVMs of the new group started.

That left existing tables where they were, and no group could be removed. An explicit map from partition
to group has replaced the formula, which now gives only the first assignment.

## Moving a partition

| Option | Verdict |
|---|---|
| Only add partitions, and let retention empty the old ones | Not built. Retention is unlimited by default, and a keyed table has one partition |
| The target's leader appends the rows to its own log | Not built. The copy would share the commit path with live writes, and need an import state in Raft |
| Each target replica copies segments by itself; only seal, adoption and release are entries | Chosen. Committed rows never change, so the copy needs no agreement. The source sends them three times |

What the design had to get right:

- A partition can return to a group. Replaying the old release would then delete the new rows, so each move
  has a generation with its own directory. The generation also makes a deposed coordinator's requests harmless.
- A group answers for a partition that it has never seen as if it were empty, so a lagging follower of the
  target could report offset 0. The target therefore seals the partition first, one read lease ahead.
- A released source reports an infinite floor, which a late copy would have applied to the live rows.
- A statement that the seal cancels must still count as a use of its row file, which other partitions share.
- A producer's write can be redirected to a partition that is newer than the client's layout, which must
  then be read again first.

The first version rebuilt a keyed table's index at its first write after the move. The worst update of
500,000 keys during the three `add-log-group` commands took 833, 1,018 and 843 ms. With the index built during
the copy it took 638, 239 and 172 ms, about as long as an insert (one run each, 2 cores per machine).

## Changing the members of a group

| Option | Verdict |
|---|---|
| Stop the group with a last entry, and seed a new one | Not built. It would run unchanged in the simulator, but pauses for a start and an election, and a first start needs every member |
| Ratis's joint consensus, one member at a time | Chosen. Ratis refuses to add a majority at once, so 1 to 3 passes through 2 |

A node with `--join` learns its group and index from the first Raft connection. Handshakes and statuses
carry the sender's members, so a member with an old disk asks the current peers what it may have lost.

Gaps in Ratis 3.3.1, found in its source:

- An installed snapshot carries no configuration. The transport adds the last applied one.
- A member in only one half of a joint configuration stops at its election timeout, and refuses votes after a
  restart. A test that lost the majority at that point never elected a leader again. Such a member now
  restarts, and votes through `TransitionalVote`.
- A single member's setting that prevents a step-down after a pause also prevents any later candidacy. A grown
  member restarts its Ratis server after 5 s without a leader.

Two faults of ours showed only on real processes. With eight copies of the tests on two cores, 4 of 16 runs
stalled: a leader that had removed its last follower found "all followers" slow, and resigned. And one removed
coordinator exited, because its probe thread read the log that Ratis had just closed.

Removing the coordinator leader misses the 0.3 s target ([figures](../docs/resizing.md#delay)). From the
transfer to the new leadership took 0.26 to 0.33 s on 2 cores. We suspected TLS handshakes, and kept a
connection open between followers; it then took 0.23 to 0.32 s, which is no measurable gain. With 6 cores it takes
0.15 to 0.20 s, so the remaining suspect is code that runs for the first time. It was not profiled.

## Changing a table's partitions

| Option | Verdict |
|---|---|
| Reset every view of the table | Not built. It costs a restore, and views on views would still disagree meanwhile |
| Barriers announce the new count, and a partition that a list of offsets lacks counts as empty | Chosen. That one rule covers restores, cuts, `FLUSH` and retention |
| Delete surplus partitions | Not built. New views need their rows, and offsets must not decrease. They only stop receiving writes |

## Audit from 3 to 12 machines and back

`bin/termflow-audit record --copies 2` ran on a thirteenth machine. Nine machines joined with a worker and a
log server each. Then came 11 steps: three added groups, two added coordinators, an added log server, 9
partitions instead of 4, and the reverse of each. One machine lost power in every step, during the command or,
for the three that take under 0.2 s, within 0.1 s of it. Two never returned, and one returned with an empty disk.
The remaining added workers were drained, and their machines stopped.

| | First run | Second run |
|---|---|---|
| Commit | ffafd468 | 847dfa15 |
| Cores of the first three machines, which run every role | 2 | 6 |
| Seconds; writes acknowledged | 780; 100,344 | 640; 90,167 |
| Pinned reads compared | 94,796 | 80,133 |
| Losses of the coordinator leader | 4 | 3 |
| Longest commit gap without a failed member | 2.82 s | 1.02 s |
| Violations | 12 commit gaps over 2.25 s | None |

Seven of the first run's gaps came in its first 20 s, before any change, while four new JVMs shared two cores.
The other five, of up to 2.49 s, followed the loss of a machine with both leaders and a frontend: one 2-core
machine won both elections, which took 0.55 and 0.88 s, and received all clients. The sizing rules ask for 5 to 6
cores for those roles, so the second run had them. The first run also showed that the checker took moves to added
workers and off drained ones for resets without a cause; it now has the kinds `join` and `drain`.
