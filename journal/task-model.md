# Tasks, epochs and the worker's thread

## Problem

With 400 JVMs on 32 cores, a wake-up was measured at 300 to 1,200 µs of CPU. At 4 epochs per second,
300 views have 1,200 epochs per second, so each extra message per epoch costs about a third of a core.

## Options

| Option | Wake-ups per view and epoch (2 workers, counted from the design) |
|---|---|
| A task per operator stage, sources that stream continuously | one per log batch: 50 for the GPS table alone |
| A task per stage, sources that read on a barrier | about 30: each stage has its own acknowledgement and checkpoint |
| One task per worker that runs all stages, reading on a barrier | about 20 |

We built only the last. A task reads nothing between barriers. On a barrier it fetches its
partitions to their committed end, so an epoch is one fetch, one delta and one acknowledgement per
task. Larger batches also pre-aggregate better. The cost is that an epoch's processing time adds to
staleness instead of overlapping with the interval.

## Consequences

- A worker has one event loop for network, tasks and reads, with time slices of 2 ms. Handing
  batches to a second thread would double the wake-ups. Heartbeats have their own thread, so a long
  slice is not a death.
- A channel keeps what it sent until the epoch commits or a credit confirms it. A broken connection
  is then resumed by sequence number, and needs no reset. That also removes a race in which a
  channel error and the death of the same worker would cause two resets.
- A withheld channel (fault injection) and a cut link look the same to a waiting task. The task tells
  them apart with a ping below the channels, and reports only the cut link.
