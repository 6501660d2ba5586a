# Telling a stopped process from a starved one

## Problem

A frozen worker must be replaced within 2.5 s of staleness, and a live one must never be. The timeout
grew with signs of overload up to 3 s, and with the heap by 2 s per GiB. Under load a freeze was then
detected after 3.15 s, and starved workers were still declared dead
([false-suspicions-and-final-checks.md](false-suspicions-and-final-checks.md)). Both cases look the
same from outside, so no timeout serves both.

## Options

| Option | Verdict |
|---|---|
| Ask the view's other members | Not built. They see the same silence |
| A TCP probe | Not built. The kernel answers for a stopped process too |
| A heartbeat that runs during a collection | Not built. It needs native code or a second process per node, and it is starved like any other thread |
| Another node on the machine reads `/proc/PID/task/*/stat` | Chosen |

The kernel knows the difference. A process that is collecting, faulting in memory or waiting for a
processor has a thread in state R or D. A stopped one is in state T. One that is cut off receives no
barriers, so all of its threads soon sleep. Stopped means dead after 0.7 s, three idle samples in a row
after 1 s, and busy after 8 s. The inspector checks the node's name in the command line, so a reused
process id or another machine's process gives no evidence. Evidence can only change a timeout; terms
and incarnations still provide the safety.

Without an inspector the earlier estimate remains, with one addition: if three or more nodes share an
address and all are silent, their heaps do not explain it, and the limit is 1.5 s. One worker per
container therefore still has the slower rule.

## Measurement

12 workers, 38 views, 30,000 events/s, on 14 cores shared with other jobs (load average 72):

| Freeze | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Silence until the declaration | 701 ms | 751 ms | 750 ms | 725 ms | 775 ms |
| Worst staleness | 1.11 s | 1.09 s | 2.19 s | 1.48 s | 1.31 s |

No other node was declared dead. Before the change, frozen log servers on the same cores were
declared dead after 3.0 to 3.1 s.

## A wrong suspect

With 1,000 scripted workers, four were once declared dead at the start. We suspected the new move of
sockets between threads, but 10,000 moves in a stress test lost nothing. The likely cause is that a
busy Netty loop accepts only 16 connections per iteration, which left their heartbeat connections in
the backlog. Such a worker is idle, so inspection would have condemned it sooner. The loop now accepts
up to 1,024 at once, and a late node is also pinged on its session. The deaths did not recur.

## Fewer heartbeats

Five heartbeats per second woke each worker ten times, which cost 1.4 cores at 400 workers. Now every
task message counts as contact, the leader pings after 350 ms without one, and a worker sends one
heartbeat per second for its heap size and the state of its main loop. The saving was not measured
separately.
