# The coordinator: one loop, one log, one controller per term

## Problem

Most coordinator bugs of other engines are races between a reset and something late: a commit, an
acknowledgement, a callback or a second reset. The leader must also commit 1,200 epochs and answer
5,000 reads per second, and ten times the commits at 3,000 views.

## Design

- `ClusterState` changes only by applying committed records, each with a precondition. A commit and a
  new term are ordered by the log, so the term's record fixes the epoch to restore.
- A `TermController` lives for one term. We considered one controller per view with a term field; per
  term, a late event has no object to reach, and "every state and message" is three phases.
- A new term and an adopted term take the same path: each member "reports", with or without its
  task. A missing task is deployed if the term has no commit, and otherwise causes a reset. So a
  leader that dies between recording a term and deploying it needs no special case.
- A term may have no members. That one state covers `RESET`, backoff, a missing checkpoint and a
  cluster without workers, and waiting consumes no further terms.
- Every registration goes through the log, which decides the incarnation and fences a deposed leader.

Rebuilding a view from the log after losing every checkpoint copy is not implemented: the view waits
for a holder, or is suspended once all holders have returned with empty disks.

## Cost

`CoordinatorBenchmark`: three coordinators with Ratis, scripted workers and 5,000 `GetEpochs` per
second, over loopback in one JVM on a shared 32-core VM (load average 7 to 26). Ranges are over the
last four 10 s rounds of one run. Checkpoints have one chunk range and tables four partitions.

| Workers, views | Commits/s | Leader loop | Ratis, all members | Entries/s | Read p99 |
|---|---|---|---|---|---|
| 400, 300; entries at least 5 ms apart | 1,203 | 0.31-0.34 cores | 0.42-0.58 cores | 80 | 4-6 ms |
| 400, 300; 20 ms apart, cached snapshot lookup | 1,203 | 0.33-0.34 cores | 0.27-0.39 cores | 48 | 6-13 ms |
| 1,000, 3,000; 5 ms apart | 12,100 | 0.98-1.00 cores, 82 µs per commit | 0.19-0.27 cores | 22-30 | 92-105 ms |

A commit takes 4 task messages (two barriers, two acknowledgements) and 125 bytes of Raft log. No run
had a reset. We expected the codec to dominate; at 3,000 views, 47% of the loop's samples are socket
calls, about 10% encoding and 6% applying entries. Ratis costs about 5 ms of CPU per entry whatever
its size, so routine commits wait up to 20 ms to share one. The first commits of a term and those
that a client waits for do not. The two changes in the second row were not measured separately.

At 3,000 views the loop keeps up with the commits but is saturated, and reads miss a 20 ms target.
[coordinator-scale.md](coordinator-scale.md) continues from there.

## Do the tests notice?

| Check removed | Failing test |
|---|---|
| Term check on applying a record | `lateCommitOfASupersededTermIsRejected` and two more |
| Term check on task messages | `messagesOfOtherTermsAndDuplicatesDoNothingInEveryPhase` |
| Waiting for all members' reports | `newLeaderAdoptsOpenBarriersAndResetsNothing` and 21 more |
| Longer timeout while many hosts are silent | `pausesOfTheCoordinatorOrOfManyWorkersResetNothing` |
| Discounting the leader's pauses | None at first, because the previous rule hid it; `pauseOfTheLeaderIsNotSilence` was added |

`everyViewCommitsAgainAfterRandomFaults` passed 2,000 seeds (`-DseedCount=2000`).
