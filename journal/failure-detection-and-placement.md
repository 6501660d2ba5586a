# Failure detection, placement and planned moves

The thresholds here are reasoned from the targets and checked in the simulator. They have not been
tuned on a loaded cluster.

## Detection

This was the first design. [process-inspection.md](process-inspection.md) has the current one, which
keeps these timeouts only for nodes without an inspector.

A frozen worker must be replaced within 2.5 s, but 400 JVMs on 32 cores pause for longer than that
while they start, and every false reset adds load. A fixed timeout cannot meet both.

The timeout is 1 s, and at most 8 s. It is the largest of: twice the node's own recent heartbeat gap;
three times the gap that 2% of the nodes recently survived; 2.5 s in a process's first 10 s; and 8 s
while over a quarter of the nodes, on three or more hosts, are late at once. The cost is that a
silent loss of that many hosts takes 8 s to detect. Kills close the session and are unaffected. All
deadlines use a clock that skips the leader's own pauses, and a leader confirms its lease before it
declares a death.

A report of an unreachable peer cannot say which end is at fault. The link is remembered for two
minutes and no view uses it. The end with more broken links moves, so a worker that reaches nobody
loses each task after at most a few resets of its own views, and no third view is touched.

## Placement

Greedy, by a cost whose unit is one average task (`Placer`). Penalties keep tasks off quarantined,
full and same-host workers, in that order. A holder of the checkpoint gets a bonus that grows with
the state, and the limit of 8 tasks overrides it. Holders are ranked by rendezvous hashing, so a new
leader picks the same ones without replicating the choice. The view's other members rank last,
because none of them can take over the task.

With one failure domain, "one copy per domain" would make every kill an outage until the worker
returns. Each worker then counts as a domain.

## Automatic parallelism

A raise is a reset that no fault explains, so it must be rare. It needs a term older than 60 s and,
for 30 s without any recovery in the cluster, either a task over 70% busy with 2 s of lag, or a task
over 64 MiB (256 MiB if the view uses under 0.1 cores). It is skipped if one task dominates, which
means a hot key, or if over a tenth of the views lag, which means saturated machines. Parallelism at
least doubles where workers allow and is never lowered, so it cannot oscillate.

Drain and rebalance move four views at a time. A rebalance moves each view at most once: the placer
also weighs measured load, so iterating until the counts are even might never end.
