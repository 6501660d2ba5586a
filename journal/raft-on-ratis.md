# Raft on Ratis, with our own transport and lease

## Problem

Coordinators and log servers need a replicated log with failover under 1 s, 5,000 linearizable reads
per second, and safety when a member returns with an empty disk or an older copy of it. Ratis 3.3.1
formats a missing directory silently and lets a partly caught-up member vote.

## Options for a member that lost data

| Option | Verdict |
|---|---|
| Replace it under a new peer id with `setConfiguration` | Not built. It needs a leader, and it does not cover an older copy, which has the old id and looks intact. |
| Wrap Ratis's Netty transport | Not built. It has no hook for votes, and it decodes peers' exceptions with Java deserialization. |
| Implement `RaftServerRpc` on blocking sockets, and gate votes there | Chosen. Ratis calls that interface from blocking threads anyway. |

A member cannot know that its disk is old, so every start is treated as a possible loss
(`VoteGuard`). The member asks its peers for their terms and last entries. It then follows only
leaders of at least that term, and votes only in later terms, for logs that reach that entry. The
same rule serves the first start and the restart of a whole cluster, because it needs no leader.

That rule alone would stop two intact members of three from resuming while the third is gone. So a
member whose directory shows no sign of replacement (`StorageMarker`) stops waiting after 5 s without
a leader.

| Evidence in the marker | `chown -R`, as Kubernetes does at each mount | A copy in a new directory | A copy over the existing files |
|---|---|---|---|
| Inode and change time of a constant file (first design) | Counts as replaced; with one more member down, the group stayed down | Detected | Detected, unless the tool skips unchanged files |
| Inode and birth time of a constant file | Intact | Detected | Missed, so it was not built |
| Inode and birth time of the marker itself, replaced at each start and in each second with new entries (chosen) | Intact | Detected | Detected |

That alone missed `cp -a` of a copy with the latest marker, which lacks at most the last second's entries.
The marker therefore also identifies a symbolic link, which `cp` recreates and `chown` keeps.

`rsync` keeps that link, and skips the unchanged marker, so a copy from the last second still voted.

| Further evidence | Verdict |
|---|---|
| A segment whose change time is later than the marker's | Not built. `chown -R` after the restore erases the difference, and Kubernetes runs it at every mount |
| An open segment that was born after its last modification | Built. Free, and covers tools that skip links, but not `--inplace` |
| A new marker file before each acknowledgement | Not built. It needs two syncs, or a power loss tears it |
| An empty file named after its own birth time | Not built. It vanishes while a running member is copied, so the copy has none to restore |
| A new symbolic link under a fixed name before each acknowledgement, with its birth time in a second link (`StorageGeneration`) | Chosen. No sync; the system calls took 0.14 ms beside a 0.38 ms sync (ext4, two runs of 1,000 in a script) |

Ratis calls the state machine's `flush` before it writes the entries, so a copy taken between the two would
have the new link without them. The link is replaced after the write instead: before a follower's reply,
and before the leader applies. docs/deployment.md lists the restores that leave no evidence.

The founders' peer ids are indexes in the member list, and those of [added members](growing-without-a-restore.md)
are hashes of their addresses.

## Reads

Ratis's ReadIndex costs a heartbeat round on the connection that also carries 3 MB entries. Its lease
depends on the same appends, and a restarted follower forgets it. We probe each follower every 60 ms
on a separate connection. A follower that answers refuses votes for 400 ms, also after a restart, and
the leader trusts that for 360 ms from sending. `confirmLeadership` is then a comparison.

## Defaults that we changed

| Setting | Default | Ours | Reason |
|---|---|---|---|
| Election timeout | 150-300 ms | 450-600 ms | A fallback behind our own trigger; see [leader-failover.md](leader-failover.md) |
| Startup option | `FORMAT` | `RECOVER` | The default fails on an existing directory |
| Close after a JVM pause | 60 s | never | A frozen node must be able to return |
| Wait after losing the majority | 10 s | 1 s | The member with the longest log may be the only electable one |
| Metadata entries | on | off | They add an entry after each commit |
| Snapshots | off, never deleted | every 64 MB, two kept | Written in the background; Ratis's own trigger blocks applying |
| Purge | gap of 1,024 entries, waits for all members | up to the previous snapshot | A dead member must not fill the disk |
| Entry cache, retry cache | 200 MB, 60 s | 48 MB, 1 s | We use no Ratis client |
| Pending writes | 64 MB | 8 GB | A refusal would break the order of appends; callers bound them |
| Entry size | 4 MB | unchanged | `MAX_ENTRY_BYTES` is 3 MB, and is tested |

The gRPC retry backoff does not apply: the default appender retries every 25 ms.

## Measurements

Three members in one JVM behind TCP relays, on a shared 32-core VM. Time from isolating the leader to
the next committed entry, 20 times per run:

| Load average | Minimum | Median | Maximum |
|---|---|---|---|
| 13 | 425 ms | 483 ms | 748 ms |
| 26 | 317 ms | 544 ms | 1,005 ms |

A single member in a cold JVM commits its first entry after 2.2 s (load 26) to 4.1 s (beside another
benchmark), including the start of Netty.

## What went wrong

- A granted lease first refreshed Ratis's `lastRpcResponseTime` always, so that a slow sync on the
  followers would not depose the leader. Ratis schedules heartbeats from that time, so an idle leader
  sent none, and restarted followers never learned the commit index. It is now refreshed only while
  an append is in flight.
- An idle leader never refills a wiped follower, because it does not go below the match index that it
  remembers. The transport resets that index. Without this, `emptyMemberCatchesUpWhileTheGroupIsIdle`
  fails; without the marker, `memberWithOlderCopyOfItsDiskDoesNotElectALaggingMember` does.
- Until the first snapshot, Ratis listed the snapshot directory for every append: at least 6% of its
  CPU samples. We cache the absence.
- On an oversubscribed machine (load average above 50 on 32 cores), a log leader whose majority had
  lapsed received a vote request. Ratis stepped down inside that call, holding its server lock, and
  timed out after 5 s waiting for its appenders; views were 4 s stale. A leader now refuses the vote
  requests that take this path, and steps down from its own thread.

## Slow and full disks

See [audit.md](audit.md).
