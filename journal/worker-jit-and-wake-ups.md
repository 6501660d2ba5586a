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

Not tried: C2 for a short list of leaf kernels only.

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

## What remains

At 400 workers and 200,000 events/s, the workers' loops still take 8.5 cores, in 27,600 context
switches per second. The 5,000 reads per second take about 2.3 cores in the frontends, half of it in
hand-offs between the connection's thread and the event loop.
