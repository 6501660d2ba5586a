# Kubernetes: probes, changing addresses and a drain on termination

There was no image or chart, and three things in the nodes assumed an operator with fixed machines: only frontends had
health checks, a drain needed a command before the stop and another after the start, and nobody had tested a name
whose address changes. All times below are from 4 cores of a machine with a load average of 60 to 100, at the lowest priority.

## Addresses

Both transports already resolved a name for each connection, so the first guess was that only the JVM's cache was in the way.
A single coordinator was restarted at another loopback address, and its name was changed 3 s after it was live.

| JVM cache | Time from the change until the three other nodes were ready |
|---|---|
| Default: 30 s | 17.9, 19.4, 20.1 s |
| 1 s | 1.3, 0.8, 0.8 s |

A short cache makes every connection depend on the name servers, so `networkaddress.cache.stale.ttl` keeps the last address
while lookups fail.

The guess missed the worse problem. Pods reuse addresses, all pods of a role have the same port and certificate, and the
cluster's DNS has a cache of its own. Only Raft connections checked who answered. With the records of two workers exchanged,
a view was `RUNNING` and committed epochs while one of the two workers had no checkpoint directory at all: the task's worker
had sent the second copy to itself. A pooled connection would have kept doing so after the DNS was corrected.

| Option | Verdict |
|---|---|
| Compare the node id in the peer's first response | Too late, because requests are pipelined behind the greeting. Coordinators and log servers are also known only by address |
| A certificate per pod, with host name verification | Needs an authority that issues them, and changes the credentials |
| The greeting has the resolved name, and the receiver compares it with its advertised one | Chosen. It costs no round trip. In the same experiment the view commits nothing |

IP literals on either side are exempt, so `localhost` still reaches a node that advertises `127.0.0.1`. An alias no longer works
in `--coordinators`, which was documented to take the advertised addresses.

## The drain

| Option | Verdict |
|---|---|
| A `preStop` hook that runs `termflow drain`, and an `undrain` after the start | Puts the administrator's password into every worker, needs a frontend, and cancels an operator's drain |
| The worker drains itself, and a file in its directory makes it undrain | A worker that returns with an empty volume stays drained for good |
| The drain belongs to the worker's incarnation, in the coordinators' state | Chosen |

It needs two phases. History repair, retention and the clock quorum stop waiting for a worker that is dead and drained. That is right
after a scale-down, and wrong after a drain that timed out or that all workers began at once. So `STARTED` ends with the
worker's death, and only `FINISHED` outlasts it. With one small view, drains took 0.9, 2.3, 2.4 and 8.7 s.

A frontend ends each session at the end of its transaction, on the session's own thread. Polling for idle sessions alone
would miss a client that sends statements back to back.

## Probes

Readiness is the last heartbeat that the leader accepted, with the recovery flag that it carried, so it agrees with
`termflow.nodes` and adds no request. Liveness only asks the node's own main loop. If it included the coordinators, their outage would restart every pod.
The health server starts after the role, because the JDK reads the limits of all HTTP servers once, and a frontend sets its own.

The StatefulSets use `Parallel`, and the headless Service publishes unready pods, since no member is ready without its peers.
The price is that an update stops the first pod of a role even if another is down.

## Unfinished or untested

- docs/kubernetes.md lists what has not been run. Above all, no image was built, and the base image's tag was not pulled.
- The chart cannot add or remove coordinators or log servers. It has no NetworkPolicy, zone-aware failure domains or IPv6.
- The pods' memory limit, an eighth plus 384 MiB above the heap, is an estimate. No run had a limit.
- A drain was not run with large state, with views on views, with suspended views, or in the simulation and the recorded histories.
  A worker's exit at `--drain-timeout` is covered only by `ExitDrainTest` and by the frontend's test of the shared loop.
- The replacement of a pod's volume was not run through the chart.
- In one rolling update, a write took 17 s with its retries. The coordinators went from term 3 to 24 in that time, after a leader
  resigned because of delayed requests. CPU starvation is the likely cause, but that was not shown. In the second run the slowest write took 2.5 s.
- The tests with pods took up to 140 s on that machine, and have run only twice.
- When all six coordinators and log servers vanished at once, their new pods started about 25 s later in both runs. That delay is in
  the test program or the controller, and was not investigated. The groups had leaders 11 to 15 s after the first pod started.
