# Where the time goes at the full load

## Problem

The benchmark reported staleness and cores, but not which part of an epoch took the time, or why the slowest
epochs were slow. A CPU profile does not show waiting.

## Method

`bin/termflow-phases` turns on a trace in which every task logs every epoch, and the coordinator every commit. All
nodes are on one machine, so they share a clock. Views have independent epochs, so "half of the machines have
finished" means here that half of all task epochs have reached a phase, counted from their own barrier.

```sh
bin/termflow-phases --workers 400 --rate 2000000 --seconds 245 --warm-up 180 --kills 3 --readers 128 --samples 3 --check-seconds 10
bin/termflow-phases --built-in untuned --workers 24 --rate 2000000 --seconds 135 --warm-up 80 --readers 128 --samples 2 --check-seconds 8
```

Commit `4c52ce9a`, whose engine is `9ed61b1f` with the trace, ran three times on an otherwise idle 32-vCPU AMD EPYC
machine with one disk. Only in the third run did the host supply the vCPUs: they waited for 25 s, against 776 and
627 s. The table is that run, and [the worse runs](#the-worse-runs) follow. No checked answer was wrong; each run
checked only 6 to 12. The longer windows of `untuned` were not full.

## The table

| | Reference views, 400 workers | `untuned`, 24 workers | Limit |
|---|---|---|---|
| Events per second, of 2 million | 2.00 million | **1.76 million** | |
| Staleness, p50 and p99 | 189, 358 ms | **4.9, 13.6 s** | 152, 300 ms with epochs of 300 ms |
| Worst staleness after a kill | 0.56 s | No kills | 0.31 s |
| Write, p50 and p99 | 24, 50 ms | **0.98, 15.7 s** | 1 ms |
| Read, p50 and p99 | 4, 20 ms | 5, 29 ms | 0.5 ms |
| Engine cores | 20.6 | 18.2 | 2.8 for the reference views |
| Disk writes | 256 MB/s | **469 MB/s, saturated** | The log alone: 57; 112 MB/s |
| The machine's CPU time: user, kernel, waiting for the disk, idle | 55, 17, 2, 26% | 55, 12, 11, 22% | |
| **Milliseconds after the barrier: 50%, 90%, 99%, last** | 122,368 task epochs | 55,772 | |
| The task starts the epoch | 0, 2, 11, 227 | 1, 9, 65, 1,607 | 0.1 |
| It has processed its input | 11, 27, 89, 527 | 15, 76, 379, 2,382 | 1.1 |
| Its delta is on three disks | 17, 37, 120, 594 | 55, 124, 410, 2,416 | 1.5 |
| The epoch is committed | 26, 48, 138, 601 | 79, 166, 432, 2,440 | 2 |
| The long tail, from 90% to the last commit | 553 | 2,274 | |
| **Mean milliseconds of the fastest 90%; of the slowest 1%** | | | |
| Receiving the barrier, or finishing the previous epoch | 0.8; 14.6 | 2.6; **141** | |
| Computing, as elapsed time | 3.2; **39.1** | 5.5; 79.3 | 0.7 |
| Ready, and waiting for the worker's thread | 0.4; 8.8 | 3.2; **308** | |
| Waiting for input from the log or a view | **4.4**; 15.2 | 7.0; 17.0 | |
| Waiting for another task's rows or barrier | 2.8; **49.7** | 1.7; 59.4 | |
| Sending the delta and waiting for the disks | **5.2**; **56.6** | **35.8**; 30.6 | |
| Size of the delta, KiB | 16; 84 | 74; 555 | |
| Half of the slowest 1% are on | 36 views, 61 workers | 11 views, 6 workers | |
| **Resets, ms: median and last** | 7 resets | | |
| Until the new term is deployed | 6, 10 | | |
| From then until all tasks acknowledge | 74, 244 | | |
| From then until the commit | 5, 18 | | |

**How the limits are counted.** The unit costs and the 2.8 cores are those of [roofline.md](roofline.md): 115 µs for
a message that wakes its receiver, and 160 µs for a sync. An epoch has nine messages in sequence (barrier, fetch and
response, exchange, copy and response, acknowledgement, Raft append and response) and two syncs. Its computation is
the 1.34 cores of scans, operators, exchanges and checkpoints, divided by 2,040 task epochs per second. Staleness
adds the age within an epoch interval: half of it at the median, and all of it at the end. A kill adds a reset of about
five such epochs. A write has six messages and a sync, and a read that misses the cache has four to six.

## Why the last ones were last

- **Reference views: more work, and waiting for it.** The slowest 1% compute 12 times longer and write 5 times more
  than the rest, and their sibling tasks wait for them at the exchange. They are spread over 61 workers, so it is no
  slow worker. The window includes the three kills. Staleness is within 1.25 times of its limit, because 300 ms of
  the 358 are the epoch interval. A shorter interval costs cores, which are at 7 times their limit.
- **`untuned`: the log waits for the disk.** Epochs commit within 0.43 s at p99, yet staleness is 13.6 s, because
  the writes wait that long. The deltas are 106 MB/s, so their three copies take 317 of the disk's 469 MB/s.
- **`untuned`, behind that: six overloaded workers.** The slowest epochs spend 71% of their time waiting for their
  worker's thread or for their own previous epoch, while a fifth of the machine is idle.

## The worse runs

`9ed61b1f` ran the reference load alternately, without the trace.

| Commit | vCPUs waited, s | Reference: staleness p99, s | After a kill, s | Write p99, s | Commit p50, p99, ms | `untuned`: staleness p99, s |
|---|---|---|---|---|---|---|
| `9ed61b1f` | 969 | 41.9 | 42.2 | 41.1 | | |
| `4c52ce9a` | 776 | 24.1 | 46.6 | 20.2 | 66, 1,183 | 17.6 |
| `9ed61b1f` | 243 | 0.70 | 1.01 | 0.38 | | |
| `4c52ce9a` | 627 | 16.0 | 12.3 | 15.2 | 52, 697 | 28.0 |
| `9ed61b1f` | 565 | 17.2 | 24.5 | 13.5 | | |
| `4c52ce9a` | 25 | 0.36 | 0.56 | 0.05 | 26, 138 | 13.6 |

The host withheld 2 to 8% of the machine's time over a whole run, and the reference load then fell up to 42 s behind.
The noise hides the cost of the trace, which is therefore not measured.

## The reference load on `782b46b2`

**This commit does not sustain the reference load on 400 workers and 32 vCPUs, and `9ed61b1f` does.** The two ran alternately,
three times each, with `--seconds 150 --warm-up 110 --check-seconds 5`. The first run of `782b46b2` had a profiler during
its warm-up, and the second had the trace. Each run checked 5 to 9 answers, and none was wrong. No read failed.

| | `9ed61b1f` | `782b46b2` |
|---|---|---|
| Time that the vCPUs waited for their host, s | 17, 2, 7 | 4, 14, 6 |
| Staleness, p99, s | 0.73, 0.35, 0.38 | **1.58, 1.48, 2.27** |
| Staleness of the stalest view without a fault, s | 3.1, 0.8, 1.0 | **38, 42, 42** |
| Worst staleness after a kill, s | 3.61, 1.33, 0.48 | **31, 38, 10** |
| Read, p99, ms | 82, 22, 23 | **541, 154, 1,129** |
| Write, p99, ms | 310, 53, 53 | **560, 188, 743** |
| Engine cores | 22.4, 20.3, 21.3 | 24.4, 24.1, 24.3 |
| Of these, workers | 15.8, 14.0, 14.8 | 17.4, 17.0, 17.1 |
| Of these, their heartbeat threads | 0.35, 0.27, 0.33 | 0.82, 0.71, 0.95 |
| Idle CPU time, % | 18, 26, 24 | 13, 14, 14 |
| Disk writes, MB/s | 242, 254, 254 | 178, 173, 176 |

The traced run has 55,972 task epochs. The limits are those of [the table](#the-table).

| Milliseconds after the barrier | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| The task starts the epoch | 3 | 18 | 325 | 3,408 |
| It has processed its input | 24 | 143 | 922 | 5,177 |
| Its delta is on three disks | 47 | 225 | 1,038 | 5,544 |
| The epoch is committed | 68 | 265 | 1,125 | 5,566 |

| Mean milliseconds | Barrier or previous epoch | Computing | Waiting for the thread | For input | For another task | Checkpoint |
|---|---|---|---|---|---|---|
| Fastest 90% | 6.0 | 6.9 | 1.4 | 6.9 | 12.7 | 25.8 |
| Slowest 1% | 746 | 367 | 184 | 32 | 542 | 107 |

Half of the slowest 1% belong to 3 views. The processes wait for a core: in six shorter runs, the views' steps took 34 to 42 s of elapsed
time per second, but the workers' main threads had only 13 to 14 cores, and the busiest worker 0.25 at most. In each of them
`vehicle_position_all0` was the stalest view.

Four guesses were wrong. Those six runs disabled the pauses for a congested disk, the credit limits (with 8 MiB of exclusive credit), the weight of the
chain in the choice of standbys, and the key-order index, in several combinations and all at once. That view was 22 to 34 s stale in each,
and the p99 of all views was 1.9 to 2.5 s. The commit that caused the regression has not been found.

## What to speed up

This list follows from the first table.

1. Checkpoint bytes, and priority for the log's syncs.
2. The write path under CPU contention. In every bad run the writes were 13 s or more late at p99, while epochs
   committed within 1.2 s where they were traced. The obvious guess, that overloaded workers make the views stale, is
   wrong for these runs. Whether the writes wait in the load generator, the frontend or the log is not measured yet.
3. Parallelism and placement, for the few workers of the tail.
4. The fixed cost of an epoch, which allows a shorter interval.
