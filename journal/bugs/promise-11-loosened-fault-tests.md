# PROMISE-11: fault tests passed although a promise was broken

A review of the tests' history found limits that had been raised, and rules that were never asserted.

| Test | Now | Result |
|---|---|---|
| `AuditTest` | Enforces `P3_READ_FAILED` and `P4_TERM_CHANGED` | Passes |
| `audit_under_faults.py` | The same audit on cores of its own, with the 2 s | Longest gap 1.0 s |
| The simulator's link outages | Up to 1.5 s must keep the term | Passes since [PROMISE-1](promise-1-healthy-views-lose-terms.md) |
| The leadership transfer | 4 of 4 must reach their successor. A failed run is repeated only if `StallMeter` measured a stall of the machine of 100 ms | Passes since the fix below |
| `HostCacheTest` | Every fetch within 250 ms, and 90% hits with lagging followers too | Passes |
| `audit_from_3_to_12_machines.py` | Two cores per machine, and the coordinator leader's machine fails in each of six changes | Longest gap 1.6 and 1.0 s in two runs |

**The transfer.** The strict test failed once, because the chosen member was only preferred: another follower could stand for election
first, and win. `VoteGuard` now admits no other candidate for 0.9 s. If the successor fails right then, the election takes that much longer.
`RatisConsensusTest.otherMembersWaitForADelayedSuccessor` fails without the fix.

**Differences from the originals.**

- `HostCacheTest` waits for the log's first election, which its first fetches used to measure. A reader that is behind
  still fetches at once; with pauses it did not catch up within the test's 2 s, and 86% of fetches hit.
- Both scripts turn off the optimizing compiler. With it, 12 new processes on four cores had gaps of 2.8 and 3.4 s
  in the views' first epochs. Seven gaps of the first audit from 3 to 12 machines were of that kind;
  `compilation_delays_new_cluster.py` is their expected failure.
- The 12 machines share 12 cores and one network namespace. A power loss is a stop signal and then a
  kill. Every machine returns with its disk, and no single log server is added.
- On four cores, the 32 node processes needed up to 467 s for the changes, and so outlasted the 420 s of load. Most of that
  went to starting processes: 15 to 73 s per restarted machine, against 12 to 14 s on eight cores, where the changes took
  239 s. The script now gets 12 cores, half of the original's; its load, faults and limits are the same.
