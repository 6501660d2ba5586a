# An id for each history of a log group

## Problem

A log group that starts again from empty directories repeats the terms and indexes of its predecessor. Raft, `VoteGuard` and the coordinator compared only
those, which caused [LOSS-880](loss-880-abandoned-log-group.md), [LOSS-885](loss-885-abandoned-log-of-same-term.md) and [CRASH-881](crash-881-abandoned-log-member.md).
A group starts again after `abandon-log`, whenever it stores no partition, and at the addresses of a removed group.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Start the new group above the old one's term | The old term is unknown, and a snapshot replaces a log without a comparison |
| The coordinator refuses a directory that another has replaced | One start on an unmounted volume would retire a current directory. A member also joins its group before it registers |
| The coordinator assigns the id | A group that is started with `--join` elects a leader before it is in the layout |
| Commit the id as an entry | A member that has entries, but has not applied that one, cannot be classified |
| The founder chooses it, and it precedes every entry | Chosen |

## Design

- A candidate with an empty log, or with only the seed of a single server, stores a random id (`GroupHistory`). Every Raft frame carries the sender's id.
- A member adopts its leader's id until it knows of a commit. Otherwise a founder that fails before its first append would be excluded. At first the id was fixed from the
  second entry on, but on a starved machine the first elections can leave several uncommitted entries.
- With a fixed id, a member treats a peer of another history as missing: it takes no status, member list, vote request, entry or read lease from it.
- An empty member and one of the old group are a majority, so the coordinator records the id with the group's position. A member takes part only in that history, and one
  without a fixed id uses no peer's log before it has registered. The coordinator refuses the registration and the positions of another history.
- The disks of all members used to suffice for an acknowledgement. They now do only once the id is recorded.

A group from before feature version 2 keeps the id 0, which differs from that of every later group, so nothing is migrated. The first group of a new cluster usually has 0 too,
because it starts before the cluster has a version.

## Cost and limits

8 bytes per Raft frame. The first write to a group's first table waits 10 ms and for a commit of the coordinators. Two histories with the id 0 are not distinguished: a group
that is replaced before the upgrade is finalized, or two of a cluster's first groups.

## Tests

`GroupHistoryTest`, and the three scripts `reproductions/operations/abandoned_log_*`, which now replace the directories immediately after the last write.
