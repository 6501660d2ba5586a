# Standbys, rollback and the parts of a recovery

All runs are single runs on 14 vCPUs that builds and other clusters also used, at load averages of 35
to 110. Wall times are therefore upper bounds, and the runs are not alternated repetitions.

## Problem

At 2 million events/s on 32 workers, the worst staleness after a kill was 1.1 to 2.2 s. Every member
of a view loaded its checkpoint, survivors too, so recovery grew with the state.

## Where the time goes

Each task and each reset now logs its durations. With 18 freight views on 24 workers (C1 only),
1 million events/s and 6 kills, the worst staleness was 0.40 to 1.01 s (median 0.55 s):

| Part | Time |
|---|---|
| Detection | The session closes at once; not timed apart |
| Term commit and deployment | 2 to 14 ms |
| Restore, up to 8 MiB | 12 to 240 ms |
| Restore, 18 MiB of `transit_time` | 500 ms; its survivor rolled back in 123 ms |
| First epoch on the task that restored last, with wiring and fetch | 2 to 175 ms |
| Its checkpoint | 8 to 230 ms |
| Commit | 2 to 35 ms |

Restoring 19 MiB of `transit_time` takes 193 ms of CPU time in a new JVM and 39 ms in a warm one, half
of it for the indexes. So small states are limited by cold code, not by decoding, and the format was
left alone. Two small changes were made without isolating their gain: the first fetch overlaps the
restore, and catch-up epochs stop fetching after 125 ms, doubling to 1 s, instead of always 1 s.

## The standby

- **It applies deltas through the indexes.** Chunks address rows by id, so applying them without
  indexes would be simpler, but building those at promotion is half of a restore. The changes go
  through the undo log, so the standby answers reads while it applies the next epoch.
- **The coordinator announces each commit.** The standby reads only chunks that a commit names, from
  its own disk, so it needs no fencing: its content is a position in the committed chain. Letting the
  owner announce would save the coordinator a message, but the owner learns of a commit an epoch late.
- **Nothing is replicated.** A new leader usually chooses the same holder, and a forgotten standby
  expires after a minute.
- A first version applied a worker's refusal to all of its standbys of that view, so a holder with
  memory for one of two ended with none. A simulated test found that.

## The survivor

| Option | Verdict |
|---|---|
| A second standby on the owner | Doubles its memory |
| Move survivors to their standbys too | Two tasks share their third holder |
| Finish the aborted epoch without input, then undo it | A partial input can fail, and a slow view would never reset |
| New operators on the old tables, with undo images written back (built) | Time in proportion to the uncommitted changes |

The sweep of the checkpoint chain is rolled back too. Starting a new one would be simpler, but each
reset would lengthen the chain.

With a backlog, three retained epochs of images took a state of about 7 GB past its limit of 12 GB.
Older savepoints are now dropped when the images exceed half of the rows; a load is then as cheap.

## Recovery against state size

The `ledger` workload on 4 workers at 50,000 events/s; [benchmark.md](../docs/benchmark.md#further-workloads)
has the commands. The 10 GB runs use `--size 6 --accounts 115000000`, `parallelism = 1` in `views.sql`,
`--seconds 320 --warm-up 265 --kills 1` and `TERMFLOW_WORKER_JAVA_OPTIONS="-Xmx28g -Xmn256m -Xms768m"`.
Their answers were not checked; those of the smaller runs were, and none was wrong.

| State on the failed worker | Worst staleness by kill, from the checkpoint | With a standby | With a standby and a warm-up run |
|---|---|---|---|
| 10 MB, saturated cores | 5.0, 6.3, 2.9; 4.8, 15.6 s | 4.4, 5.9, 2.3 s | 7.1, 15.3; 6.7, 12.0 s |
| 1 GB | 9.7, 11.8, 16.7 s | 1.25, 0.91, 0.87 s | 2.68, 0.72, 0.63 s |
| 10 GB | 59 s | 1.32 s | Not measured: the view got too little CPU time to fill its state |

All five runs with 10 MB (`--accounts 200000`) met cores without idle time, and had a steady p99 of 1.1
to 8.5 s. Even a warm survivor's rollback took up to 2.5 s. They probably measure the wait for a CPU,
but were not repeated on an idle machine. The freight run above, whose largest killed worker had 26 MiB,
is the better figure for small states. The 10 MB runs of the first column use the default threshold,
so only the replacement always loaded its checkpoint.

The 2.68 s came seconds after the view had left a backlog of a minute, and the standby was 2 s behind.
Otherwise a promotion took 74 to 205 ms at both large sizes, and a rollback of 1 GB 20 to 128 ms.

| Cost on the holder | Without | With |
|---|---|---|
| Two tasks of 1 GB | 0.016 cores, 423 MiB | 0.049 cores, 2,861 MiB |
| One task of 10 GB | 0.021 cores, 330 MiB | 0.047 cores, 12,948 MiB |

An owner of 1 GB took 0.113 cores with undo images, and 0.105 without. The threshold is 32 MiB, which
a cold JVM restores in about a third of a second.

## The warm-up run

The guess was that a standby would make recovery as short as an epoch. But its worker had never run
the operators: the first epoch took 330 to 690 ms, against about 100 ms of work on the survivor. The
worker now runs the plan for 30 short epochs on an empty state, and the first epoch took 77 to 180 ms.
Doing that for every view was not tried. It would add compilation for 300 views to a machine whose 400
JVMs are already limited by it.

## Long pauses

| Cause | Change | Effect |
|---|---|---|
| The first removal from a pairing heap visits every insertion | Beyond 524,288 rows, insertions also pair the root's children | At 20 million rows, 287 ms became 2 ms; an insertion takes 56 ns instead of 11 (measured with a limit of 65,536) |
| A restore allocates a whole index at once | In steps of 1 MiB | Not timed |
| All segments of an index grow in the same epoch | Load factors from 1/2 to 3/4 | Not timed |
| The string pool is copied in one step, and ends at 2 GiB | Pages that are compacted in steps | Not timed |
| Young collections of 0.3 to 3.7 s while a state grows | None | See below |

The collections are system time. A program that only allocates arrays had pauses of 58 ms and of
1,388 ms with the same options, which points to the first touch of this virtual machine's memory.
`-XX:MinHeapDeltaBytes=64m` did not help. No worker was declared dead in these runs, but a large
standby's first load pauses the other views of its worker in the same way.

## Catch-up speed

`--scenario catch-up` reports T8. With 20 freight views on 8 workers, and a backlog of 8 s, from the
reset on, so including the restore:

| Events/s | Median view, by fault | Slowest view | Remark |
|---|---|---|---|
| 2,000,000 | 10.0, 4.7, 2.8 | 3.8, 2.9, 2.7 | Saturated cores; all workers together got 0.8 cores |
| 2,000,000 | 0.2 at worst | 0.02 | The workers got 0.4 cores, and did not keep up without a fault |
| 500,000 | 2.8, 6.3, 11.0 | 0, 3.8, 4.2 | Saturated cores |

The last two rows ended the interval at the steady p99, which under overload is before any progress;
it now ends at a staleness of 1 s. The target of 5 is missed in these runs, and was not measured on an
idle machine. Fetches are still sequential, one response ahead.

One response of the log is never split, so a view that expands its input 20 times had epochs of 10 to
30 s over a backlog. A limit on the rows of a fetch would fix that.

## Rebuilding a lost checkpoint

The tasks start empty, and their first epoch has the next number and reads at least up to the committed
offsets, so the commit rules need no exception. All tasks of a term must agree on that. A leader
therefore rebuilds only in a term that it started, and a loss is final.

## What remained

[prepared-replacements.md](prepared-replacements.md) continues from here.

- The heaps of a top-N, and of `min` and `max` under retraction, are rebuilt at promotion and rollback.
- A planned move and a change of parallelism load checkpoints.
- After a failure, a new standby of 1 GB needed 5 to 18 s. A second failure in that time waits for it.
