# False suspicions, and what the large checks found

## Live workers declared dead

An end-to-end check (300 views, 24 workers, 10,000 events/s) passed on 32 vCPUs. On 8-vCPU
machines it gave no wrong answer, but 8 of 9 runs reset views without a fault: in the first seconds
of load, while 24 JVMs compiled, single workers were silent for 1.0 to 1.6 s. The other nodes' gaps
were normal, so the detector saw no overload. The pauses are probably collections that were starved of
CPU time or touched new memory, which took 1.7 s per GiB here; they were not traced.

| Attempt | Result |
|---|---|
| Timeout of 1 s plus 8 times the excess of the third-largest recent gap | The state above |
| Also 16 times the excess of the median view's commit latency over 150 ms, up to 8 s | No false death in 9 runs. In one, a worker frozen for 4 s was never replaced |
| The same, up to 3 s | The current rule |
| Also 2 s per GiB of the node's heap | Nexmark q9 and q11 on an idle machine: 8 and 13 resets became 0 |

The price is slower detection of a frozen worker on a saturated machine or with a large heap. A
heartbeat that does not stop during a collection would need a second process or native code.

## Simulation

The first version of the simulation found one fault in its first 300 seeds: with exactly three failure
domains, a frozen holder had no substitute, so unrelated views waited for its declared death. A task
now continues with two copies after 0.75 s.

Of seeds 1 to 100,800 of the extended simulation, one failed (20720). A holder that returned with
corrupt files confirmed its chunks from its index, without reading them. Two later disk losses then
left no intact copy. The view was unavailable, not wrong. A confirmation now verifies the checksums.

## The model

`model/check` explores 32.6 million states for 3 terms, 3 epochs and one change of leader, and finds
no error. Each of its six variants without a safeguard violates an assertion within 38 steps.

## Runs that gave no result

- 400 workers at 400,000 events/s: another job exhausted the machine's memory, and everything stalled
  for two minutes.
- 400 workers at 500,000 events/s with seven faults: steady staleness looked normal, but builds shared
  the machine, a freeze was detected only after 3.15 s, and the heaviest views lagged by over 10 s
  after a third of the views were raised to parallelism 5. Its files were deleted before the answer
  check, so it has no report.
