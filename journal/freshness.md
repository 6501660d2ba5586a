# Freshness: one option for the interval, the standbys, the priority and the timeout

## Problem

A reset with a standby takes about 100 ms, but a frozen worker cost its views 2.2 s or more. A view is promised its term through
a stall of 1.5 s, so the leader waited 1.85 s. An earlier, shorter delay for all views did harm through what followed it: the
quarantine emptied whole hosts, also in a general overload ([failover-by-progress.md](failover-by-progress.md)).

## Decision

The view chooses. `Freshness` derives everything from the option F, and `SilentWorkers` compares the failure detector's
existing silence with the view's timeout. Its result ends one term and changes nothing else. The worst case is a member that
stops right after an acknowledgement: F/4 until the next barrier, F/4 of silence, and the reset.

| Question | Options | Choice |
|---|---|---|
| When does silence begin? | At the last message; at the barrier that is not answered | The later of both. From the last message alone, a stall of 190 ms after a barrier would move a view of 1 s, since a worker is normally silent between epochs |
| Interval for 1 s | The default's 300 ms; F/4 | F/4. It costs a fifth more epochs, but 300 ms leaves only 200 ms for the reset within 0.75 s |
| A process that is found running | Move after a longer time; never move early | Never. A collection is usually the views' own work. The price is that a throttled worker is left only by the old rule |
| Whose inspections? | The failure detector's; separate ones | Separate. One `BUSY` report delays a declaration of death to 8 s, so earlier reports would have changed the old timing |
| Longest interval | F/4 up to 6 hours; a limit | 8 s. That has 4% of the default's epochs, and stays below the alert on staleness (10 s), the age at which a view stops holding back retention on a full disk (30 s) and a standby's lease (60 s) |
| A dependent with a long freshness on a fast input | Its own timer; follow the input | Follow. An owner keeps the changes of only four epochs, so a slower dependent would compare two whole results for each of its epochs |

## What else waited for the silent worker

| Wait | Before | Now |
|---|---|---|
| The new term stores its first delta on the silent worker or its host | 150 ms | That domain comes last among the holders of the moved view |
| The third copy, with only three domains | 750 ms for each epoch | F/4 |
| A dependent reads an input's changes from the silent owner | 800 ms | It pings the owner after 50 ms, as a read does |
| A survivor of under 16 MiB loads its checkpoint | Up to 240 ms | It rolls back |
| The placement waits for a worker that has not registered with a new leader | 1.75 s | F/4 after the latest registration |

## Wrong guesses

- Giving inputs the dependent's own freshness is not enough. With 500 ms and three levels, the last view reached 262 ms in the
  simulator against a limit of 250, because each level adds a commit. Each level now takes 100 ms off its inputs' freshness.
- Every new standby asked its worker for a warm-up run of two seconds. With a standby for every task, a move started several
  such runs beside its recovery. Small tasks now rely on the one run per plan shape.
- A task with epochs 8 s apart looked stalled to its own worker, which pinged the members twice a second, and its view counted as
  lagging, which blocks automatic parallelism. Barriers now carry the freshness, and the lag excludes the interval.
  Its row limit took the pause for a slow commit, and added a probe epoch after every second one.
- Prompt references at the moment of the decision are not enough. In seeded runs that cut all workers off from the leader for
  under 300 ms, the connections resumed one by one, and the last worker lost its views. Late references now excuse a member
  for as long again as its silence has lasted.
- The overload rule also applied to a worker that was already found silent. With three domains, that worker slows every commit as a
  holder, which looked like an overload, so a view on views, which starts to wait only after its inputs have moved, stayed for 2.2 s.
  It then reached 1.13 s on three machines, which still misses its 1 s: each level waits for the third copy.

A second replica that always runs was not built.

## Measurements

Worst staleness after SIGSTOP of a worker, in one run each with four freezes: 8 workers, 38 reference views and 100,000 events/s, with
all nodes and the load generator on four cores that other jobs also used. No checked answer was wrong, and no other view reset.

| | Worst of each freeze, s | Median of the affected views, s | Other views, s |
|---|---|---|---|
| Without the option | 2.47, 2.34, 2.45, 2.51 | 2.22 to 2.42 | 0.44 to 0.90 |
| `freshness = '1 second'` | 0.79, 0.92, 0.62, 0.58 | 0.53 to 0.68 | 0.42 to 0.53 |
| The same, before the fix of the warm-up runs, and with only 6 reading connections | 3.44, 0.79, 0.74, 0.56 | 0.56 to 3.41 | 0.43 to 3.48 |

The 3.44 s were a backlog of the readers, which delayed all views; the moved views had committed 0.4 to 0.9 s after their moves.

The full reference load (300 views, 2 million events/s, 128 readers) on an otherwise idle 32-vCPU machine, at commit `d1249c89`, with
`freshness = '1 second'` on every view; one run each, of about two minutes, so the long windows were not full. Each run checked only one answer.

| Workers | Worst staleness of each freeze, s | Other views, s | Steady p99, s | Cores | Moves without a fault |
|---|---|---|---|---|---|
| 32 | 0.67, 0.64, 0.58, 0.63 | 0.47 to 0.50 | 0.29 | 13.1 | 0 |
| 400 | **6.5, 17.2, 14.0, 9.1** | **8.2 to 15.4** | **3.4** | 24.7, against 20.9 without the option | 0 |

On 400 workers the option saturated the machine: a fifth more epochs and 600 standbys took four more cores, the readers fell 8 s
behind, and the overload rule withheld three of the four early moves. Views without the option halve their epochs in that state, but
these had no such relief. Since then a general overload gives them the default's interval, and takes the standbys of tasks under 4 MiB.
**That change was tested only in the simulator**, and the shares of epochs and standbys in the four cores were not measured.

Announcing only every eighth epoch to a small standby would save most of its cost. It was not built: the chain of a small, busy state
can be rewritten within that time, and the standby would then start again from nothing.
