# When a restarted member counts as alive

## Problem

A coordinator or log server was `ALIVE` as soon as it had a session, which is before its Raft log is
open. A benchmark froze the log leader 11 s after killing another replica, and the group had no majority.

## The state

| Option | Verdict |
|---|---|
| A new state | Not built. The values of `termflow.nodes.state` are fixed. |
| `DEAD`, or a later registration | Not built. Monitoring would skip a running process, and an operator would start it again. |
| `QUARANTINED` | Chosen. It already means a running node that is not relied on. |

Each heartbeat says whether the member is recovering. A log server also waits for its first read lease,
because writes continue during its recovery. The state is not replicated, so a new coordinator leader
lists a recovering member as `ALIVE` until that member's first heartbeat. A member that resumes after a
freeze can vote, and is `ALIVE` even if it lags.

## Where the time goes

Three log servers at 0.8 to 1 million events/s, whose leader is killed and restarted about 5 s later.
One restart at 1 million events/s took 7.6 s:

| Step | Time |
|---|---|
| Start of the node, up to Ratis's first log line | 1.3 s |
| Creating the Ratis server and loading the snapshot | 1.0 s |
| Reading the Raft segments; the member then answers its peers | 0.8 s |
| Installing the leader's snapshot, because the missed entries were purged | 0.4 s |
| Copying the missed rows from a peer, and applying later entries | 4.1 s |

The copy handled one partition at a time, with each transfer, write and sync in turn. It now handles four.
Two runs of each in alternation, with three restarts per run, at load averages of 40 to 70 on 16 cores:

| Partitions at a time | From the snapshot to recovery | From the node's start to recovery |
|---|---|---|
| 1 | 5.3, 4.2, 3.1, 4.8, 3.5, 4.3 s | 11.3, 8.8, 7.4, 11.0, 7.4, 8.1 s |
| 4 | 3.4, 3.3, 2.7, 1.9, 2.1, 3.1 s | 9.0, 7.7, 7.1, 6.4, 5.9, 6.8 s |

The load was somewhat lower in the runs with four, so part of that gain may be noise. At a load average
of 22, recovery with four took 3.8 to 4.5 s. The steps before the snapshot are unchanged. They run in a
cold JVM, and an ahead-of-time cache like the workers' was not tried.
