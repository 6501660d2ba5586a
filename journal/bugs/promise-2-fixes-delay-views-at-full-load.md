# PROMISE-2: other fixes delayed views at full load

The full-size benchmark showed it against `6d0b823e`: coordinators and frontends took 2.4 more cores from the workers,
and views needed 9 s instead of 1 s to become fresh after overlapping failures. A developer isolated three causes on four cores.

| Cause | Fix | Test |
|---|---|---|
| `BEGIN`, `COMMIT`, `SET` and `SHOW` each asked the leader for the roles, so a read in a block took three round trips | They share a check that followed their arrival, and a pipelined `BEGIN` leaves it to the next statement | `reproductions/guards/pipelined_statements_share_role_check.py` |
| [Reads](wrong-23-leases-trust-clocks.md) and [log positions](loss-14-older-copy-of-single-node.md) were confirmed back to back | `RequestBatcher` spaces the requests of many callers | `RequestBatcherTest` |
| The [row limit](hang-14-overloaded-view.md) began at 1,024 in every term. It followed the time until a commit, which on a saturated worker is mostly waiting, and so only doubled in two epochs | Each barrier has a least limit from the view's busy time [in the same term](hang-32-row-limit-of-cheap-rows.md). Idle partitions take no share from a backlog, and a single stall causes no probe | `MinRowLimitTest`, `EpochRowLimitTest` |

One run each of `bin/termflow-bench --workers 4 --rate 10000 --seconds 75 --warm-up 45 --readers 128 --read-rate 2000`:

| | `6d0b823e` | Before | With the first two fixes |
|---|---|---|---|
| Cores of the coordinators; of the frontends | 0.55; 0.68 | 1.02; 1.01 | 0.77; 0.75 |
| Median latency of a read; of a write, ms | 0.8; 4.1 | 6.5; 17.4 | 3.0; 15.1 |

Simulations with further seeds showed two more delays:

| Cause | Fix | Worst staleness | Test |
|---|---|---|---|
| An isolated worker that was its host's reference had no local link checked, and received its views again | Another worker of its host is checked instead | 5.7 s before, 2.7 s after (24 seeds) | `WorkerPartitionTest` |
| A rescale ended the term before its initial chunks were stored | The standby reports its epoch only then | 0.87 s before, 0.56 s after (10 seeds) | `PlannedMoveTest` |

**Failed attempt.** A first limit of 8,192 rows let a costly join commit nothing for 28 s.

**Cost.** Within 0.2 s of four or more concurrent callers, a statement waits up to 4 ms for its confirmation, and a write up to 15 ms.
A rescale took up to 1 s longer in those simulations. `Barrier` and `Acknowledge` have one more field each.

**Remaining.** A full-size run with the first versions of the three fixes still delayed other views by 4.5 s, and took 12 s after overlapping
failures. The cause is not isolated. It is probably not the leader's event loop: in a simulation of 400 workers and 300 views, the kill of 32 workers
took 0.16 s of CPU in its longest step. Each write to a single log server still waits for a Raft commit, and that wait counts as staleness.
