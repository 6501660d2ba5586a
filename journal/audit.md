# An independent audit, and the disk faults that it closed

## Problem

The simulator replaces Ratis, Netty, the disk and the frontend with models, and the benchmark's
checker was written with the engine. Nothing had checked real processes on separate machines.

## The checker

- A write's rows follow from a seed, so the history is small (6 MB for 390 s). The positions of the
  acknowledged writes must cover each partition exactly once, which finds lost, repeated and leaked
  rows without reading them.
- Each view's epochs are replayed in order through an incremental model. Prefix aggregates per write
  would have needed about 600 MB for 20 minutes.
- Failures come from a file, not from `termflow.nodes`. Otherwise a coordinator that wrongly declared
  a worker dead would excuse its own resets.
- `AuditTest` adds one false event at a time to a real history, and expects each of the 15 rules to
  report it. The engine itself was not mutated.

Its blind spots: P2 is visible only as a wrong result. A fault on a host excuses all of its nodes for
10 s longer. Write latency has no limit. About 4% of plain reads match no observed epoch and stay
unchecked.

Leases, the result cache, standbys, plain views, pipelined `INSERT`s and log groups came after the
first audit. The workload now covers them, and has a subscriber and a view on a view. An epoch that
one of those two has seen is also a lower bound for later reads. A pipeline has no write id, so it goes
to its own table, which must contain a prefix of its statements. No random simulation seed destroyed
every copy of a checkpoint; one in 16 now does, twice, with kills and resets during the rebuild.

## Fixes

| Fault | Options | Choice |
|---|---|---|
| A single node returns with an older directory | Inode and change time, as for Raft members: it also refuses a valid backup or a moved directory, and misses an empty one. A plain entry counter for the coordinator: each refused start appends entries, so it would pass eventually | Witnesses. The coordinator records the log's entry count. Nodes remember a random leadership id and an index of the coordinator. The last 200 ms were not covered; see [dependency-review.md](dependency-review.md) |
| A full disk stops a Raft member | Refusing appends near the limit races with other writers, and does not cover the vote file | Close the Ratis server, and start a new one in the same process when there is space. Entries that the state machine has are skipped |
| A leader with a hung disk stays leader | An absolute sync timeout would also depose leaders when all disks are slow | Compare the leader's synced index with its followers'. After 500 ms behind, it stops sending, and they elect another |
| `is_leader` is false for log servers | | Heartbeats carry the term that a log server leads |

Also, a single log server used to serve before its registration was accepted, so an empty one could
have acknowledged a write before it was refused. It now waits.

One mistake in the fix: after a restart of all nodes, a worker registered with an empty coordinator,
remembered its position, and then stopped the real coordinator when that returned. `OlderDiskTest`
failed on it. A coordinator now hands out positions only once it knows a log server. Before that, the
test's four coordinator cases failed because the simulated Raft log is not on the simulated disk.

## Runs

Local runs had 4 workers and 6 views on 10 cores shared with other work (load average 60 to 240).

| Run | Code | Faults | Result |
|---|---|---|---|
| Local, seed 1, 30 s | Before the fixes | 7 | No violation; longest gap without a failed member 1,787 ms |
| `AuditTest` | Before the fixes | 20 s | Passed |
| Local, seed 2, 200 s | With the fixes | 30: every kind on every role | No violation in 22,132 writes and 3,964 epochs; 1,870 ms |
| `SimulationTest`, twice | With the fixes | 600 seeds | No result: stopped by time limits of 130 and 400 s on the overloaded machine |
| `bin/termflow-simulate 1001 200` | 5cb3dfd | 200 seeds | None failed |
| Local, seed 3, 40 s | 5cb3dfd | 11 | No violation; 316 ms. A worker killed together with the coordinator leader stalled its own views for 4 s |

The other runs used 12 virtual machines of 2 cores and one for the clients, with mutual TLS: 3
coordinators, 3 log servers, and 6 with 2 workers each. The frontends shared a coordinator's and a
worker's machine. The load was about 20,000 rows/s into 18 views. Power loss dropped unsynced writes.
A slow disk had 10 operations per second. Traffic went through tunnels, and processors varied.

**Run 1**, 390 s, commit a46c010, before the fixes. In order: a partition between two workers'
machines; a one-way partition of the coordinator leader; power loss of one machine; a slow disk on each
log server; a full disk on a coordinator, on workers and a frontend, and on a log server; power loss of
all 12; then the loss of a log server, a coordinator and a workers' machine at once, with their disks,
and their replacement.

No violation in 48,141 writes, 23,298 epochs and 86,844 reads. The longest commit gap was 1,368 ms
without a failed member, 8,999 ms with one, and 14,167 ms across the total power loss. The log server
with the full disk stopped and had to be started again. The coordinator's preallocated file
outlasted its 137 s.

**Run 2**, 1,200 s, commit 5301843 plus the fixes, without the correction for an empty coordinator. A seeded schedule
gave 42 faults over 18.7 of the 20 minutes, one at a time, each for 5 to 14 s unless stated:

| Fault | Count |
|---|---|
| Loss of a machine with its disk, and replacement after 37 s (workers; a coordinator) | 2 |
| Power loss of one machine; of all 12, for 4 s | 4; 2 |
| Partition of one machine: full; outgoing; incoming | 6; 2; 3 |
| Partition between two workers' machines | 3 |
| Frozen machine | 4 |
| Slow disk | 5 |
| Full disk (log servers, coordinators, workers, frontends) | 7 |
| Clock step of +120, +20 or -20 s, and back | 4 |

No violation in 156,919 writes (22 million rows), 72,549 epochs, 270,603 reads and 149 resets. No read
failed except through a failed frontend. The longest commit gap was 1,597 ms without a failed member,
9,547 ms with one, and 19,909 ms without a majority. No node stopped by itself. Members with a full
disk rejoined within 0.5 s of getting space, and a log leader with a slow disk was replaced in 1.3 s.

## Tests that their authors changed

**Two versions of one epoch.** Since lost copies are replaced, the holders of a committed epoch can
change, and the simulation then ignored all holder lists. Some relaxation was necessary, but that one
also accepted an invented holder, a dropped live one and an empty list. `HolderChanges` now requires
equal records unless the replicated log has an `AddHolder` for that epoch. Even then, only the added
holder of that range and workers with a replaced disk may differ, and no list may be empty.

**The reset storm.** It first raised the parallelism of 100 freight views and held them. It now holds
the views of one host and four temporary views, which supply most of the 5,000 requests. That is a
lighter load, but it is what T9 states, and the limits are unchanged. The 10 s between the kills and the
exact result of the temporary views are new criteria. The review found three weaknesses:

| Weakness | Change |
|---|---|
| `ALTER ... RESET` raced with the detection of a kill, so a view could pass term N+1 at once, and the release could come in N+3 | Only views without a task on the killed worker are reset. Being in exactly N+2 at the release is a criterion |
| The result was checked only after further inserts, which added as many rows as the stale batches held. Accepted batches could have passed for the new rows | It is also checked before those inserts |
| "Refusals by a coordinator" was always 0, because `termflow.refusals` asks only workers | Removed. "None reaches the coordinator" is not measured; `ChannelGate` has no connection to it |

The number of withheld requests is unknown, so "all refused" still rests on the exact results. With
these changes, 32 workers and 60 views at 10,000 events/s on 8 cores met every T9 criterion, with 6,097
refusals.

## The release audit

All runs below used commit 8137fac, on virtual machines whose processors varied. **P1, P2, P3, P5 and
P6 held in every run. The 2 s of P4 were exceeded three times, by up to 0.74 s.** The release did not fix
that; [later runs](#after-the-first-release) have the fix.

| Check | Result |
|---|---|
| `check_contract.py`, 300 views, 8 cores: `--faults kill,wipe,kill`, seeds 1 to 3 | No violation; affected views at most 1.13 s stale |
| `--faults kill,freeze,storm,overlap,stale,stall,wipe`, seeds 4 to 6 | No violation; 1.32 s |
| `--replicas 3 --faults coordinator,log,kill,coordinator,storm,log,wipe`, seeds 7 to 9 | No violation; 1.08 s, and 1.32 s for the other views |
| `SimulationRunner`, 25 minutes on 8 machines: 15,000 to 21,000 seeds from each of 9 to 14, 31 and 32 million | None of 147,000 failed; 147 had 400 workers and 300 views |
| `bin/termflow-audit local --seconds 300`, seeds 1 to 4, 8 cores | No violation in 211 faults, 160,204 writes and 24,677 epochs; longest gap without a failed member 1,445 ms |
| `mvn -o verify` in a fresh clone, 8 cores | Passed in 19 minutes. Of 901 tests, 4 were skipped for lack of Chromium, psycopg and node-postgres |

The runs on separate machines used `bin/termflow-audit record --copies 3 --rate 20000`, with 19 views,
mutual TLS and `-Dtermflow.standby.mib=0`. Each machine had 2 cores: 3 had a coordinator, 6 a log server
(two groups), and 6 two workers each. In runs 3 and 4 the frontends shared a coordinator's and a worker's
machine, and in run 5 they had their own. Clock steps were left out of the fault file, so they excused nothing.

| Run | Faults | Writes; epochs | Result |
|---|---|---|---|
| 3, 560 s | 16 in a fixed order: full and one-way partitions, slow disks, clock steps, power loss of one machine and of all, then three machines destroyed and replaced | 73,462; 33,316 | No violation; longest gap without a failed member 1,848 ms. Its two partitions between workers stalled no view |
| 4, 1,330 s | 63 at random over 21 minutes | 162,867; 77,243 | `P4_COMMIT_GAP` at two moments, for 7 and 3 views |
| 5, 1,470 s | 7 that replay those two moments, then 63 at random over 21 minutes | 201,729; 87,340 | `P4_COMMIT_GAP` at one replayed moment, for 2 views. None in the random part: 1,885 ms |

Each random schedule had 10 losses of a disk, 9 power losses of one machine and 3 of all, 4 full and 9
one-way partitions of a machine, 11 partitions between workers that reached the coordinators, 6 freezes,
4 slow disks and 7 clock steps.

| Moment | Gap | What is known |
|---|---|---|
| Run 4: the coordinator leader lost power 11 s after a follower's partition had healed. That follower had started with an empty disk 29 s earlier | 2.44 s | The election took 0.5 s instead of 0.2 s, and the workers' registration 1.5 s instead of 0.3 s |
| Run 5: the same sequence | 2.95 s | 0.8 s and 0.7 s. This refuted the guess that a frontend on the new leader's machine was the cause. The follower had not registered again since its partition. Its cold JVM and TCP's retransmission backoff are suspects, and so is the new leader's machine, the same in both runs, which lost 5 to 7% of its processor time to its host |
| Run 4: a workers' machine lost power 14 s after a partition between workers had healed | 2.99 s | The stall began 1.8 s before the power loss, for an unknown reason, and ended 0.5 s after those holders were declared dead. The replay did not reproduce it |

A restart of all nodes took 4 to 13 s until the frontends accepted clients. Once in run 4, and once in an
earlier run, that exceeded the checker's 10 s, and it reported the refused connections and the resets.
That fault of run 4, and the three of run 5, therefore end when a frontend accepted clients; the others end
when the processes started. The checker's limits are unchanged.

In the two hours before that commit, 15 runs of `check_contract.py` and 123,000 seeds found nothing. One
audit replaced the disks of all workers at once, and every view was rebuilt correctly. `mvn verify` failed
once, on an unformatted file.

## After the first release

Two runs used 12 machines of 2 cores: 3 coordinators, 3 log servers, and 6 with two workers each. The
frontends ran with the clients. Both runs had mutual TLS, `--copies 3 --rate 20000`, and
[connections that close when the peer's machine is silent](connection-liveness.md).

| Run | Commit | Faults | Writes; epochs | Longest gap without a failed member; with one | Result |
|---|---|---|---|---|---|
| 6, 400 s | 24e5995 | 14 in a fixed order, including a second fault after a partition, as above, and a clock step of one day | 57,183; 24,944 | 1,062 ms; 14,134 ms | **Failed**: 10 of `P4_TERM_CHANGED` |
| 7, 640 s | b2078bd | 24 at random, including 20% packet loss | 90,996; 39,514 | 1,628 ms; 9,008 ms | **Failed**: 31 of `P4_TERM_CHANGED` |

No other rule was violated, and the pause of 3 s did not recur. Every violation that the checker listed was
an automatic rebalance after a worker had returned. Some moved views that no failure had touched.

Both the engine and the rule then changed. Since commits 506d87ae and fa7b6aac, a returned worker gets
[only displaced views](worker-memory-and-disk.md#decisions). The audit now allows a view one rebalance per
failed member, which `AvailabilityCheckTest` checks.

**Run 8**, 1,290 s on the same layout, commit e48f2241: 43 random faults over 1,186 s. They were 14 power losses of
one machine (6 with its disk) and one of all, a replaced machine, 17 partitions, 6 slow disks and 4 clock steps. There was no
violation in 183,721 writes and 79,559 epochs. The longest gap was 1,043 ms without a failed member, and 5,318 ms with one.

**Run 9**, 1,320 s on the same layout, commit 39bb606b, after the shorter Raft and link timeouts: 49 random faults over
1,156 s, and then a power loss of all machines. They were 12 power losses (9 with the disk), 21 partitions, 7 freezes,
6 slow disks and 3 clock steps; 22 of them hit a coordinator's machine. There was no violation in 189,407 writes, of
which 838 had several blocks, and 82,142 epochs. The longest gap was 1,082 ms without a failed member, and 7,672 ms with one.

## Features combined

This review read the new mechanisms against the docs, and then combined them on one loaded machine, with
scripts that are not in the repository. Each row is one run unless it says otherwise. No view had a wrong row.

| Case | Result |
|---|---|
| 31 views and a backup written by 1c89524; then added partitions, rescaling, kills, resets and a restore, compared with PostgreSQL | Equal; after the fixes below, also with 627 MB of state on four workers of 160 MB |
| Producers that repeat their ids on two frontends, `RETURNING`, suspended and dependent views, retention, a subscriber and a backup, while groups, members and partitions change; a kill, freeze, old or empty disk in each change | Three runs: 33,919 writes and 7,038 reads, all exact. The second used the hosts' fetch caches |
| Single servers that grew or shrank, restarted with older or empty directories | Refused in all five cases |
| 28 types, with arrays and infinities, in keys, indexes, joins, windows and `COPY` | Equal to PostgreSQL |

| Fault | Cause and fix |
|---|---|
| `RETURNING` failed with an internal error if the response of its dry run was lost | The repeat got the stored result, which has no rows. It now runs again |
| A repeated block misreported its counts after a failed or rolled-back statement | Counts were stored by committed step, and now by executed statement |
| A retry applied a block twice | `ROLLBACK TO` had cleared its write id. Keeping the id could discard a later write instead, so the block is refused |
| A gap in Kafka would stop the reader for good after a partition move | The gap stored the rows' position in the log group of the errors. It has its own producer |
| One kill ended three other workers of 160 MB | Each match held a copy of its spilled segment (26 to 30 MB in all), and the work arrays of tasks were not counted |
| Rows with 5% of 30 KB values ended four workers of 512 MB | Up to 58 MB of checkpoint buffers stayed allocated, and frames, chunks and channel data took 10 to 50 MB each. The buffers are released, and the pool yields by the measured live heap. Both were tested together: the same load then survived three kills with 2 GB of state |
| Four dry runs that each returned 70 MB ended a log server of 512 MB | Their responses had no reservation |
| Four JSON arrays of 14 MB ended a frontend | Nor had their trees |

Debezium's truncate event deletes in steps of 4 MiB, because a table can exceed a statement's memory. Each
step is fenced by the reader's position, which only the last one advances.

## Open

- From Ratis's source, not reproduced: a member refuses candidates outside the configuration in its own log.
  One that was down during a change therefore cannot elect an added member until it has caught up.
- Debezium's truncate event is only reported for a topic with several partitions.
- A view with a failed member stalled for up to 27 s after a partition between workers in the release audit, 14 s in
  runs 6 and 7, and 7.7 s in run 9. Which fault caused that last stall was not determined.
- During elections, `NodeTls` sometimes warned of a failed handshake in the first audit. No effect was seen.
- Most faults on separate machines came one at a time. Single nodes, groups of five, full disks after run
  2, and Kafka input were not audited there.
