# Losing one machine of a rack

[Failover by progress](failover-by-progress.md) gave 1.2 s in the simulator. On 12 real machines of 4 cores, at
500,000 events/s, the same code left views 4.8 s stale after a silent loss, and 14.7 s after the next one. The
simulator has no TLS, no compiler and no contention. [earlier-measurements.md](earlier-measurements.md#separate-machines) has
the final figures.

Every figure here is one fault in one run, and other changes to workers and the log landed between the runs. The
"after" column therefore names the step that a change affects, where the logs show it. Faults were injected with
nftables, a token bucket and stop signals; disk limits came from outside the machine.

## One loss, by its parts

The rack at 2 million events/s, reference views. Clocks of different machines agree within about 50 ms.

| Part | Plain machine | With both leaders | Limit |
|---|---|---|---|
| Election timeout | | 0.37 s | 0.23 s: one retransmission and a renewal interval |
| Election | | 0.08 s | 0.01 s: two round trips and syncs |
| Until the host is degraded | 0.63 s | 0.12 s | 0.2 s for one retransmission; 0.01 s for registrations |
| Placement and its Raft entry | 0.08 s | 0.10 s | 0.005 s |
| Restore, first epoch, commit: median, last | 0.19, 0.42 s | 0.34, 0.56 s | About 0.06 s, the fastest task seen |
| Sum for the last view | 1.13 s | 1.23 s | |
| Worst staleness, which adds the age of the last epoch | 1.24 s | 1.46 s | |

## Changes

| Problem | Change | After |
|---|---|---|
| Each late view had its members ping the same four reference workers, with a new TLS connection per retry. The slowest recoveries were on their machines | One check per pair of hosts | With the next two rows: recoveries of 1.0 to 4.2 s became 0.2 to 1.8 s |
| Packet loss took 2.9 s to detect, and views then left one at a time, for 20 s | Three slow workers degrade their host at 270 ms; the slowest host is pinged every 10 ms; all views leave at once | 0.8 to 1.3 s; a silent loss 0.9 to 0.6 s |
| A fetch waited 600 ms for a lost replica | A second fetch after 150 ms | Not isolated |
| A resigning leader only fell silent, so the election came 0.45 s later | It ends its lease and says so; SIGTERM does the same | 0.03 to 0.15 s, and up to 0.4 s over a slow link |
| Renewals behind a full queue did not count as slow, and the leader stayed 2.2 s | Their delays add up | 0.6 s |
| A coordinator that had never led needed 0.53 s from its election to the first placement | Followers run three takeovers on a private copy of the state | 0.27 s |
| Election timeout of 400 ms; Ratis registered JMX beans during its first election | 300 ms with renewals every 30 ms; no JMX | Leader after 0.55 s, then 0.39 s |
| Repairs of checkpoint copies doubled the survivors' CPU use and traffic for 4 s | They start after 1.5 s, and pause for three times each copy | `untuned`: 2.07 to 1.39 s, others 2.18 to 0.92 s. The third copy returns later |
| A partition cost 2.83 s | Link timeout of 0.8 s instead of 1.6 s | 1.89 s |
| Cold workers took longer than that for a handshake, and were reset as cut off | An accepted TCP connection proves the link; handshakes left the event loop | Not isolated |
| Single slow workers elsewhere used up the budget, and kept a lossy host for 2.6 s | Only hosts that are half slow count against a host | 1.0 s |

The old detector lost its estimates of overload (gaps, commit latency, silent machines, new processes). It keeps
process inspection, the heap allowance and the wait during widespread silence, because a death is still expensive
where no other worker can take a view.

## False suspicions

- A worker that loaded a standby of 191 MiB paused repeatedly, and two such workers reset 16 healthy views. The delay of a
  process that is found busy now counts a quarter.
- Loading reference data into cold views degraded two hosts. The tolerance now grows while a third of the views
  are late. The first version only postponed the decision until the surge was over; excused delay is now
  discarded. With 1,200 views it then degraded no host, in one run.
- Counting the silence before the first ping saved 0.2 s, but two simulator seeds in 1,200 reset a view; the one examined
  followed a partition of 0.3 s, because two retransmissions also take 600 ms. It now counts only for a stopped process.
- The typical commit latency raised the tolerance by up to 1.2 s just after a leader was lost. It now rises slowly.
- A probe of a restarted worker's old address was recorded against its new process, which then got no task for two minutes.

## Outliers

| Staleness | Cause | Correction |
|---|---|---|
| 3.52 s | A delayed renewal arrived between the selection of a candidate and the vote, and Ratis's timers took 1.9 s | A follower that reports silence ignores that leader for 150 ms |
| 3.53 s | A new log leader that lagged handed over while the third member was down, and the successor waited 1.2 s for a second follower | It counts the old leader's vote |
| 12.6 s | The host's pings stayed prompt behind the rate limit, probably because they are small, so it was never degraded | A host with two thirds of its views stalled for 0.9 s is degraded. That rule gave the 2.28 s |
| 3.34 s | A new leader did not know the standbys, and restored 245 MiB on another holder | It prefers the holder that its predecessor would have chosen. Only simulated |
| 9 views reset | An automatic rebalance moved views to an idle host with a slow link, after their preparation had stalled | Such a move is cancelled. Only simulated |

## Misses

| Target | Figure | Cause | Attempts |
|---|---|---|---|
| T2, 1 s | 1.11 to 1.29 s; about 0.2 s more without a shared process namespace (not measured) | Detection takes 0.7 s, to outlast collections and two retransmissions | Counting earlier silence (partly withdrawn); inspecting at the first overdue ping |
| T15, 1.25 s | 1.18 to 1.90 s | The same parts as above; 400 registrations take 0.3 s | The rule for hosts; the followers' warm-up. Neither was tuned at this size |
| T17 for `untuned` | 1.39 s; 2.1 to 2.7 s with a leader | The median view has 1.1 to 1.5 s. After a stall of all views, the heaviest and their dependents need as long again to catch up, and one shape rebuilt an index for up to 1.7 s | A shorter stall (timeout, warm-up); paced repairs |
| T18, 2 s | Up to 2.8 s, and 4.7 s for `untuned` with a slow link on the coordinator leader | The same tail, after a stall of 1.1 s: the resignation itself crosses the slow link | Summed delays; the announced resignation |
| T19, 0.3 s extra | `untuned` 0.38 and 0.46 s; a restart of the coordinator leader's machine 1.2 s in all | A first epoch on a cold worker; a new leader waits 220 ms for epoch leases | The hand-over on SIGTERM; the warm-up |

Not tried: ending the first epoch after a stall early, because the slowest views seemed to have a fixed cost per
second of window; and a lower scheduling priority for workers than for the coordinator on their machine.
