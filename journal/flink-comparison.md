# Comparing with Flink

## Problem

A comparison is worth little if the peer is idle, lagging or badly configured. It must use the same
events, show that Flink did the work, and finish in a few minutes.

## Design

| Option | Result |
|---|---|
| Flink reads Termflow's log or Kafka | Its cost would be mostly a connector that we wrote. Not built. |
| Replay 30 s of events in a cycle | Needs shifted ids and times for each table, and the events differ. Not built. |
| Decode the generator's CSV once into mapped files | Chosen. It works for any generator, and costs 56 bytes of memory per event. |

Flink always runs as separate processes, so CPU and recovery runs share one code path. A mapped file
of counters carries the input clock to the sources, and their positions and row counts back.

## Mistakes

- The first report extrapolated by rate as well as by views. 21 views at 20,000 events/s used 0.96
  cores, mostly fixed costs, which became 1,377 cores. It now scales only by the number of views.
- Killing the oldest TaskManager restarted nothing in the shared layout, because it held no task. The
  busiest is killed now.
- The first Nexmark run hid resets. On the overloaded machine the only worker missed its 1 s
  heartbeat timeout again and again: q11 was reset 19 times. A fixed 4 GiB heap did not prevent it.
  Starvation and collector pauses were not told apart. The report now counts resets.

## Freight

Only small runs were made here, at a load average above 160 on 10 vCPUs, to validate the command. All
21 shapes kept up at 20,000 events/s and emitted rows. With 6 jobs on 3 TaskManagers, one kill
restarted 2 jobs, and the later of their next checkpoints completed after 2.4 s.

## Nexmark

The figures are in docs/comparison.md. In the later of the two runs the worker had the same fixed
4 GiB heap as the TaskManager. Profiles of the worker, on the earlier build:

| Query | Where the time goes |
|---|---|
| q5 | 49% of samples were in `generate_series`, which derived its input types and decoded its step for every row. Both now happen once per batch. The rate rose from 512,000 to 847,000 events per CPU second, but other operator changes landed between the runs, so this change was not measured alone. |
| q0 | Storing every row in an indexed result, which Flink discards. The collector's system time was 23% of the total. |
| q13 | The join stores every bid, since a changed label must retract past results, and the result stores it again. Flink does an array lookup. |
| q11 | Two window operators and `min` and `max` under retraction each store every row. It needs a session operator. |
| q15 | Hash lookups for `DISTINCT`. JIT compilation was 55% of the measured time. |
| q21 | 40% of samples are in the regular expression engine. |

## Runs on idle machines

The next table, which is the "before" of [the later work](inserted-rows-and-text.md), replaced the runs above, which were made at a load average of 69 to
338. Under that load Flink suffered more than Termflow: five queries reached 5 times Flink there, and
two do on an idle machine. q9, q11 and q13 still reset 8, 13 and 5 times on the idle machine, so the
load was not the cause of those resets. With a heartbeat timeout that grows with the heap, q9 went
from 152,000 to 491,000 events per CPU second and q11 from 75,000 to 316,000, both without a reset.
q13 was not repeated. q22 at 40 s of input exceeded the frontend's memory limit when its whole result
was read, so it ran with 20 s.
