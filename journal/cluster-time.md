# The cluster's time

## Problem

An epoch took the leader's wall clock, and an epoch's time never decreases. One second with that clock
a day ahead emptied every window for a day. Retention compared the log leader's clock with its own
earlier readings, so the same step deleted rows. Leases used `System.nanoTime`, which on Linux is
`CLOCK_MONOTONIC` and stops while the machine is suspended.

The hard case is a restart: a coordinator that finds its clock a day past the last epoch cannot tell a
wrong clock from a day's outage.

## Options

Only the last was built. The others fail on a case that is now in `ClockFaultTest`.

| Option | Fails when |
|---|---|
| Limit how fast epoch time advances | After an outage, time is wrong for a fraction of the outage's length; a lasting error still wins |
| Median of the nodes' raw clocks | The cluster has one machine, or one machine runs most of the nodes |
| The leader alone ignores steps for a while | It restarts during the error, or its clock stays wrong |
| Each process ignores steps for a while, and the leader takes the median of the hosts | Most hosts stay wrong for 5 minutes, or start with wrong clocks |

## Decisions

- A late time can be repaired and an early one cannot. Every uncertain state therefore continues from
  the latest epoch's time on the monotonic clock. Epochs do not wait for the agreement, so a change of
  leader is no slower.
- With an even number of hosts the median is an interval. The time stays where it is inside that
  interval, so neither of two hosts can move it alone.
- The last live host of several cannot move an agreed time. The first version let it vote alone once its
  clock had been steady for 5 minutes. With two hosts, 10 s without the correct one then moved the time
  by a day.
- A host votes through its longest steady process. A coordinator that restarts during an error is
  then overruled by the workers on its own machine.
- While the machine's clock is within 0.5 s of the estimate, it is used unchanged. A healthy cluster
  therefore behaves as before, and heartbeat delays add no jitter to staleness figures.
- The leader and the log replica get an event loop whose wall clock is the cluster's time. Passing a
  second clock to each user would have left the raw one within reach.
- Retention takes its cutoff from the coordinator's response, so a log server that starts with a clock
  that is ahead removes nothing early. Rows that it stamps before its first heartbeat stay too long.

## Not tested

The simulator models a suspension as a pause during which the monotonic clock runs, which is what
`CLOCK_BOOTTIME` provides. No real machine was suspended.
