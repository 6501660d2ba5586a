# Connections that detect their own death

## Problem

On separate machines, views without a failed member paused for 2.4 to 3.0 s when a second fault followed
a healed partition ([audit.md](audit.md)), and a partition of 14 s stalled a view for 27 s. Two properties of
TCP were the suspects:

- Retransmissions follow after 0.2, 0.6, 1.4, 3, 6.2, 12.6 and 25.4 s. A pooled connection is therefore
  unusable after a partition for up to as long as the partition lasted, and nothing closed it.
- An idle connection to a machine that rebooted stays open for two hours. A new coordinator leader
  announces itself on exactly such connections.

The simulator hid the first: it retransmitted every 50 ms.

## Options

Only the last was built. The others were rejected from their rules, not by measurement.

| Option | Why not |
|---|---|
| A call's timeout closes its connection | Calls with timeouts of 10 to 30 s still wait out the backoff, and one slow request fails all others |
| Pings on every connection | Two wake-ups per connection and second, on 400 workers; a long collection looks like a partition |
| `TCP_USER_TIMEOUT` of 2 s with a keepalive of 1 s | The first guess. In `tcp_keepalive_timer` the timeout replaces the probe count, so one lost probe would close an idle connection |
| Read `TCP_INFO` once per second, for connections that have sent something; close after three unanswered retransmissions. Keepalive of 1 s with 60 probes from the connecting side | Chosen: one timer per loop, none when idle, and a paused process keeps its connections |

A node's session with the leader is exempt. Its close means that the node is dead, so a 2 s outage of a
single coordinator's machine would have reset every view.

Raft's transport needed no change: a failed probe, whose timeout is 1 s, already closes all connections to that peer.

## Results

`StallDetectorTest` drops all packets in a network namespace: the sender closes, the waiting side is reset by
its next keepalive probe after the partition, and the session continues. The simulator now backs off and
closes by the same rule. When [the audit](audit.md#after-the-first-release) repeated that sequence of faults on separate
machines, the longest gap of a view without a failed member was 1.06 s. This change was not measured
there by itself, and neither was its cost on 400 workers.
