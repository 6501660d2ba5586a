# The workers' CPU time, from a profile of whole processes

## Problem

On 111 untuned views (8 workers, 300,000 events/s), commit 5bd5af5 took 2.46 worker cores against the
release's 3.52. On 75 reference views it took 18% more than the release.

async-profiler gave this division of the untuned run. No method had over 5%.

| Part | Share |
|---|---|
| Operators, with 4% for exchanges and 7% for numerics | 44% |
| Checkpoint encoding | 9% |
| Messages, reads and the scheduler | 32% |
| Checkpoint writes and syncs | 7% |
| Compiler; collector | 5%; 3% |

## Method

The same code varied by up to 50% between consecutive runs on one 8-core VM. Either two clusters therefore
ran at once on it, or a run was scaled by the CPU time of its load generator. Changes inside operators ran
without a cluster, both versions at once, with equal results. Except under Result, every figure is a single run or pair.

## The regression

| Cause | Correction |
|---|---|
| Measuring a fetch for the memory budget decoded every batch, and the task decoded it again: 3% of the reference profile | The budget counts the encoded bytes |
| Every view had two tasks | [One task on dense workers](automatic-parallelism.md#one-task-on-dense-workers) |

With these and the lookups below, the reference views took 3% more than the release instead of 18%.
`SurvivorRatio=2`, a suspect, was not varied; all collections together are 3 to 4%.

## Changes

| Change | Own gain |
|---|---|
| [Text ids](text-ids.md) | 6% of the workers, untuned |
| One task per view | 13% untuned, 5% reference, with one task for every view |
| A single task also pre-reduces an append-only aggregate, whose buffers halve the cost per row | 9% of the reference operators, for 6% more state |
| [Numerics and float sums](numeric-and-float-arithmetic.md) | 1% untuned; up to 60% of single views |
| A key lookup compares values instead of compiling its filter | `openCursor` from 19 to 8 thousandths of a core |
| Loops that only load slots and rows, before lookups, expiry and checkpoints | 3% of the untuned operators |
| No unpredictable branch when a sliding group is extended; a pane's width by one multiplication | 2% of the sliding views' operators |
| One receive buffer per thread | Not timed; the pool had taken 0.8% |
| A standby compares and copies an updated row in one pass | 2% of the reference workers under C1, which is within the noise |
| C2 after 800 calls instead of 5,000 | 5% of the workers, in seconds 70 to 140 |
| After 300 calls, with earlier C1 and fewer loop compilations | 3% more |

The last two move compilation into the first minute, and gain less in a long run.

## Result

These include the planner and log changes of the same day. All have one coordinator and one frontend.

| Load | Release, worker cores | Now |
|---|---|---|
| `--built-in untuned --workers 8 --view-stride 3 --rate 300000`, seconds 90 to 150, alternated | 2.70, 2.83, 3.48; 3,180 MiB of state | 1.19, 1.09, 1.50; 860 MiB |
| `--workers 4 --view-stride 4 --rate 800000`, seconds 90 to 150, both at once | 0.64, 0.69, 0.69 | 0.62, 0.66, 0.66 |
| The same with C1 only and two tasks per view, seconds 50 to 100 | 1.30 | 1.37 |
| `--workers 16 --rate 2000000` on 16 vCPUs, seconds 60 to 110 | 5.63; the engine 9.5 | 4.71; the engine 8.3 |

A third of the untuned cores and T7's 6 cores are both missed. Under C1 the workers remain 5% slower; the
profiles differed most in standbys, pre-reductions and checkpoint encoding.

## Tried and not kept

| Attempt | Result |
|---|---|
| More inlining (level 9, 150 bytes) | 11% more, in seconds 70 to 140. Consecutive runs had suggested 2% less |
| No uncommon traps (`PerMethodTrapLimit=0`) | 13% less compiler time, but 5% more in total |
| A young generation of 12 MiB, to allocate within the cache | 16% more |
| Promotion after 2 collections | 2% less, for 9% more memory |
| A checkpoint sync every 50 ms instead of 20 | 5% less, but 25 ms more staleness at p99. `-Dtermflow.timing.chunk.sync.interval.ms` sets it |
| Assigning dictionary codes without branches | That loop took half as long again |
| One unpacking loop per integer width | 0.9 ns per value either way; memory is the limit |

## What remains

- About a third is fixed per epoch: six socket writes of 25 µs each, the syncs, and cold code. Only
  longer epochs would reduce it, and they add directly to the staleness after a failure.
- Up to half of a delta rewrites unchanged rows, which bounds a chain. A longer chain would save an
  estimated 5%, but most of those bytes belong to tasks without a standby, whose restore would take longer.
- Fetched rows are filtered by the log, and two tasks of a worker rarely have the same filter and columns,
  so decoding once per worker was not built. Decoding is 1% of the untuned profile and 6% of the reference.
