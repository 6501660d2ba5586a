# WRONG-23: a lease served a superseded epoch after a hidden pause

The documents listed it as an assumption, and a developer reproduced it with a clock that misses a pause, as under a hypervisor.

**Symptom.** One frontend had returned a view's new epoch. Another, which had been paused and cut off meanwhile, then returned the previous one.

**Cause.** Two leases trusted the monotonic clock: a frontend's [on the committed epochs](../epoch-leases-and-result-cache.md), and a Raft leader's on its leadership.

**Fix.** The frontend's lease is deleted, with the revocations that preceded each commit and with its model. Every statement asks the
leader, and concurrent ones share a request. The leader, of coordinators or of log servers, answers after a majority has accepted its term
in probes that it sent after the request (`ConfirmationRounds`). Followers still delay their votes after a probe, but only to prevent needless elections.

`INSERT ... VALUES` statements that had all been received before one check of the catalog version share it, so a driver's batch takes a
round trip per 16 KiB and not per row.

**Cost.** One run each, with all nodes and `pgbench` on four cores, reading one row of 20 idle views:

| | 1 coordinator, with the frontend's lease | Without | 3 coordinators, with it | Without |
|---|---|---|---|---|
| Reads/s, 32 connections | 59,000 | 30,000 | 51,000 | 26,000 |
| Mean latency, 1 connection | 0.07 ms | 0.39 ms | 0.08 ms | 0.46 ms |
| Rows/s in batches of 500 `INSERT`s | 34,000 | 28,000 | 29,000 | 21,000 |

Between machines, each statement adds one or two network round trips. The benchmark's figures for reads were measured with leases.
In return, no commit waits for a frontend, and a new leader commits 220 ms sooner.

**Tests.** `reproductions/history/lease_outlasts_hidden_pause.py`, `RatisConsensusTest.leaderConfirmsNothingRightAfterItsIsolation`,
`VoteGuardTest.memberThatHasVotedConfirmsNoFurtherRound` and `EpochReadTest`.
