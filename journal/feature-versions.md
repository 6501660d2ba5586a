# Feature versions and the cluster id

**Problem.** The first frame compared one protocol number, which changed once while 45 commits changed messages. Two builds could accept and
then misread each other, and no upgrade could be rolling. The frame's cluster name was a constant by default (CRASH-27).

## What gates the encoding

| Option | Result |
|---|---|
| Negotiate a version per connection | Rejected. Plans and log entries are forwarded and stored, so their encoding must suit every node, and an older build after a rollback |
| Tagged fields with lengths, which an old reader skips | Rejected. It changes every stored format, and a skipped plan component is a wrong result |
| One replicated version, and `@Since` in `RecordCodec` | Chosen |

The first design omitted every inactive component. That silently changes the meaning of a plan or a mutation, so the writer now refuses a value
other than the default, unless the component is marked optional. A default is omitted in every version, because write ids hash their encoded statements, and
a retry across the finalization must have the same hash.

The active version is a static field, since a node is a process, and `DiskFormat` is used from code without an environment. The per-node part,
`ClusterIdentity`, is an instance, because the simulation has many nodes in one JVM.

## How nodes learn the version

Heartbeats alone are not enough. A worker can get a new plan before its next heartbeat, and must then encode that plan's filter for a log server.
A Raft follower can get a new entry while it cannot reach the coordinators, and must encode it in a snapshot. Each frame therefore carries the sender's
identity if that has changed, on the Raft port too. The receiver syncs the version before it decodes the payload. That blocks its loop for one small
file per finalization.

Raising the version whenever new data is decoded was rejected: restoring a backup of another cluster would finalize an upgrade.

## Who counts at the finalization

The check runs when the entry is applied, and so does that of each registration, so the two cannot race. Dead coordinators and log servers count.
Dead workers and frontends do not: no command removes them, and a refused one loses nothing by a restart with the new build.

## When the id is chosen

| Option | Result |
|---|---|
| A bootstrap command, as Kafka's `format` | Rejected: the documented start commands must keep working |
| At the first election | Rejected. An emptied single coordinator would found a new cluster and refuse the nodes whose positions reveal its loss |
| Once the other nodes have confirmed the history | Chosen. It is the moment from which log servers keep the coordinators' position |

A node takes the id only from a leader that has accepted its registration, so the checks of older directories still decide for those without an id.
A frontend does not save it: its directory could always be reused.

**Limit.** Until a new single coordinator has its id, a running log server of a previous cluster looks exactly like that of an emptied
coordinator, and stops it.

## The test's second build

A second checkout would be a past commit or a patch that rots, and takes 40 s to build. `tests/upgrades/next_build.py` instead patches four source files
at one anchor each, and compiles only those into copies of the jars. It gives `Heartbeat` a component, gives the plan node `Window` a new stored name,
and raises every disk format.

Raising all formats, and not one, found a real defect: `StorageMarker` compared the whole text of `raft-identity`, so no Raft member could have
restarted after a change of that format. `BackupFormat.VERSION` was a constant, which would have labeled backups before the finalization with the new version.

## A leader resigned when its followers restarted in turn

One of four runs of the upgrade test exceeded the limit, with 2.37 s, and another took 1.72 s. The logs of the first were lost. Those of the second showed a
log leader that resigned as slow at the moment when a follower stopped, and 1.5 s without a leader. `LeaderLinkMonitor` counted the whole outage of the follower that
had just returned as the delay of one renewal, and the silence of the stopped one as an overdue renewal, so all followers seemed delayed. A refused connection now
removes the follower's samples. `FollowerRestartTest` fails without that.

## Measurements

| What | Result |
|---|---|
| `test_rolling_upgrade`: 11 nodes on 4 cores, 21 restarts, 500 rows per write, about 1,000 writes | A write was visible after 0.20 to 0.25 s (median before the upgrade). The worst delay of each run was 0.87, 2.37, 1.72 and 0.79 s before the fix above, and 0.85, 0.73 and 0.87 s with it |
| Encoding one `CommitEpoch` and one `GetLeader`, four alternating runs on a loaded machine | 1,105 to 1,212 ns before, and 1,145 to 1,205 ns with the gates |
