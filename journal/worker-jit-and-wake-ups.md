# The cost of 400 JVMs on one machine

All runs are single runs of `bin/termflow-bench` with 300 views on 22 of the 32 vCPUs of a shared VM,
whose other vCPUs ran builds. They rank causes; they are not the published figures.

## Problem

The first version needed 19 worker cores for 200,000 events/s on 400 workers, and did not keep up.
The rows need under 2. A CPU profile showed 5.3 cores in C2, 1.8 in C1, and about 10 in the per-epoch
path: transport, checkpoint bookkeeping and syncs. That code runs a few times per second in each JVM,
so it stays in the profiling tier for minutes, and always starts with cold caches.

## The compiler

`OperatorBenchmark` on 40 views, five variants at once, with `-XX:+CITime`:

| Variant | ns per row | C2 time |
|---|---|---|
| C1 only | 261 | 0 |
| C2 for the operators | 159 | 52 s |
| The same with less inlining and no escape analysis | 153 | 33 s |
| The same with default inlining and fewer loop optimizations | 188 | 47 s |
| Both | 185 | 28 s |

On 400 workers:

| Attempt | Result |
|---|---|
| A directive that keeps C2 to the operators, 200,000 events/s | C2 still took 5.3 cores after 100 s; staleness 0.3 to 0.9 s |
| An AOT cache with method profiles from a training load, 500,000 events/s | Worse. Every worker compiled eagerly, C2 took 44% of all CPU samples, and starvation caused over 200 resets |
| C1 only, with the changes below, 200,000 events/s | Steady after 50 s; an epoch takes 15 ms |

The guess that recorded profiles would make warm-up cheap was wrong: they remove the profiling, but
not the compilation, and that is the larger cost. So a machine with more than 2 workers per core runs
them on C1 only, and others use C2 with less inlining. The training run stays, for linked classes and
lambdas and for the profiles on uncrowded machines; its gain alone was not isolated.

### C2 for the hottest loops only

Most of C2's gain is in a few loops, so we tried to compile only those. `OperatorBenchmark`, 40 views,
several variants at once on a busy machine (C1 alone varied from 117 to 138 ns between runs):

| Variant | ns per row | Methods compiled by C2 |
|---|---|---|
| C1 only | 117, 138 | 0 |
| C2 for everything | 70 | 1,295 |
| Profiling tier with counters only, C2 never | 198 | 33 |
| The same, and C2 after 5 million iterations | 100 to 127 | 267 to 293 |
| A directive that allows C2 for 13 kernel classes | 72 to 77 | 135 to 169 |

Counters alone cost 44%, so high thresholds punish all code that never reaches them. The directive looked
good, and went into a cluster of 200 workers and 150 views on 18 vCPUs at 2 million events/s, with
thresholds that sent other methods straight from the interpreter to C1. Workers took 9.0 cores against
8.7 with C1 alone, the compilers still used 0.8 cores after 80 s, and one view lagged by 36 s during the
warm-up. The long-run gain would be about a tenth, for 12 diagnostic flags. Crowded machines stay on C1.

`-XX:C1InlineStackLimit=20` gave 90 ns against 98 and 102, and is on. Larger `C1MaxInlineSize` values
gave nothing more, and doubled to quadrupled the compile time.

## The per-epoch path

| Change | Cost before, from the profile | Afterwards |
|---|---|---|
| Check memory limits every 20 ms, not after every slice | 0.31 cores | 0.07 |
| Generated record accessors instead of reflection | About 0.5 cores in the codec (16 workers) | About 0.25 |
| One reused output buffer, and Netty's direct memory access | 0.71 cores in `transmitFrame` | 0.10 |
| No streams in `DeltaUpload`; a plain hash of endpoints | 0.37 cores | Not in the top 45 |
| Paired tasks share holders, and a sync waits 4 ms for the partner's delta | 6 syncs per epoch | 3 at best; `fdatasync` fell from 0.64 to 0.37 cores, together with the next row |
| Epochs of 300 ms, stretched to 600 ms when commits are slow, instead of a fixed 250 ms | | A sixth fewer epochs, and half under saturation |

The 400-worker rows also include the switch to C1, so they overstate each change. The fixed 250 ms
interval is the parent of the commit "Cut the fixed cost of an epoch".

## Priorities

At 2 million events/s on 16 workers, writes fell 25 s behind although the frontends were not the
largest consumer. Each node had its own session, and Linux's autogroup scheduling gives each session
an equal share: a frontend that needs 1.5 cores got as much as one worker. Workers now share one
session at nice 10, and the rate was reached.

Saturation also made live workers miss pings for 3 s, and the resulting resets added load (184 in one
run). A member now counts as unreachable after 8 s. The coordinator finds dead workers separately.

## Collectors

With the CPU not saturated, epochs still took 300 ms. Timing the phases showed 90 to 240 ms in the
fetch, and 5 to 7 ms of processing. The log server's young collections took 200 ms, about twice a
second, because every cached block is copied and promoted. The slow fetches also limited a heavy view
to 4 MiB per round trip, so it never caught up.

| Change | Before | After |
|---|---|---|
| ZGC on the log server: fetch time per epoch | 88 to 243 ms | 4 to 50 ms |
| The same: collector CPU | 0.58 cores | 0.17 |
| Young generation of 384 MiB instead of 128 on 16 workers: collector CPU | 0.77 cores | 0.16 |

## Where a wake-up goes

In the same cluster, with few reads, workers took 7.2 cores for 1,000 task epochs per second, of which rows
were about half. `perf` put 83% of the loops' time in compiled Java code and 12% in the kernel. A
heartbeat, which does almost nothing, took 175 µs per wake-up, four fifths of it in Java code. The guess that
system calls dominate was wrong: the kernel's code is shared and stays in the caches, while every JVM has
its own copy of Netty and the codecs, and all of it is cold at every wake-up.

| Change to the running cluster | Worker cores |
|---|---|
| None (before and after) | 7.19, 7.18 |
| Each worker pinned to one vCPU | 7.24 |
| The same with `SCHED_BATCH` | 7.18 |
| Pinned to three vCPUs, with `SCHED_BATCH` | 6.92 |
| `SCHED_BATCH` alone | 7.14 |

None was kept. Replacing the fixed 4 ms wait before a sync by a wait for the partner's delta, when one is due,
removes a timer per sync and up to 4 ms per epoch; its CPU gain was within the noise (7.26 cores, with
six more tasks).

What is left is the number of wake-ups, about 20 per task and epoch, and the number of JVMs. The same
load on 32 workers has warm code, and costs far less.
