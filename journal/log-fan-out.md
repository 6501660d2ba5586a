# Distributing the log to the workers

## Problem

300 views scan 290 million rows/s of a log that grows by 57 MB/s. On separate machines, the bytes that
reach the workers are the largest flow.

## Bytes

`bin/termflow-workload fan-out` fetches real freight rows from a running log with the scans that each
design would use, and counts the encoded bytes. It assumes 25 hosts and two tasks per view. The first
row agrees with the 218 bytes that the log servers sent on separate machines. The per-host designs were
measured only this way; no relay was built, so their last column is reasoned.

| Design | Bytes per event | Effect of losing one of 25 hosts |
|---|---|---|
| Each task fetches its columns, filtered at the log (chosen) | 217 | Its own views reset: 30 to 32 of 300, measured |
| Each task fetches its columns, unfiltered | 1,648 | The same |
| Each host fetches the columns of all its tasks, or gets them from a relay | 552 | The same, and the views of all hosts that it relays to stall until they reconnect |
| The same, with the union of their filters | 317 | The same; such a stream suits one host, so it cannot be relayed |
| Each host fetches half of the partitions, with tasks placed to match | 330 | As for relays |
| The same, with the union of the filters | 276 | Its own views reset |

Sharing a fetch was expected to save bytes, and does not. Most views need a twelfth of the rows and a
few columns. A union has the rows of one view with the columns of another, and must include the filters'
columns too. Relays would move the sending off the log, but more log groups do that with fewer bytes.

The balance changes with density. A host never needs more than the log's 28 bytes per event, and a task
needs 0.36 on average, so a copy per host is smaller from about 80 tasks per host. The 3,000-view run had
95, and its hosts received 35 bytes per event.

## Sources placed by partition

Here every view has a task at every partition, and only partial results cross the network. It was run
by giving all views parallelism 12, on 12 machines with 12 partitions at 2 million events/s. The tasks
still fetched remotely, so the bytes of a local fetch are subtracted.

| | Parallelism 2 | Parallelism 12 |
|---|---|---|
| Bytes per event from workers | 77 | 122 |
| All bytes per event | 347 | 417, or about 200 with local fetches |
| Worker cores | 11.6 | 27.7, with a fifth of the reads |
| Steady staleness, p99 | 0.58 s | 1.25 s |
| Views with a task on one machine | 50 | All 300 |

It would save 40% of the bytes, but every failure would reset every view, which gives up the purpose
of the engine.

## Choice

Filtering at the log stays, and log groups (log-groups.md) spread its cost.

## Host caches

The per-host design was then built, without relays between hosts. One worker per host and group fetches
the columns that its neighbors use, and runs the log's own scanner on them. It fetches on demand, and a
miss or 150 ms of silence sends the reader to the log, so no view depends on it. The workers report
their fetched bytes and the partitions' growth, and the ratio decides.

Single runs on 12 machines at 2 million events/s. Each machine has a replica of one of the four groups,
which its workers now prefer, so three groups can be cached.

| Views | Design | Network bytes per event | Log and worker cores | Staleness |
|---|---|---|---|---|
| 300 untuned | Per task, which the engine chooses | 462 | 22.0 | p99 0.40 s |
| 1,200 regional | Per task | 506 | 26.8 | p99 0.46 s |
| 1,200 regional | Cached from a ratio of 1.25 | 467 | 27.9 | p99 0.47 s |
| 1,176 over all regions | Per task | Not recorded; about 1,300 by extrapolation | | Behind from second 30 |
| The same | First cache | | | Behind from second 40 |
| The same | Revised cache | About 390 | | Under 0.6 s in the samples until second 59, when attaching a profiler crashed a frontend |
| The same | Revised cache, again | | | Behind from second 40 |

The full rate began at second 35. The second and third rows raised the ratio to 2: the cache adds a local
transfer, which costs as much CPU time as it saves at the log.

The first cache failed when it was needed. A refresh of over 25 ms caused misses, one timeout bypassed it
for 2 s, and readers that were behind did not count, so overload turned it off. With those corrected, the
densest load held in one run and not in the other. There the heaviest views fell behind, two hosts were
emptied as degraded, and readers behind the cache went to the log. A cache that also serves backlogs, and
scans on its own thread, is the next thing to try.

## 3,000 views on `d9b86584`

T16 is missed. Two runs had 63 machines with 16 workers each, 12 log groups, `--view-copies 10` and 192 readers.

| Attempt | Result |
|---|---|
| All readers on one frontend with its default memory | The run ended after 160 s: prepared statements had used up the frontend's budget |
| Readers on three frontends of 12 GB | 2 million events/s on 118 cores, with 2,646 network bytes per event and a write p99 of 103 ms. Only 3,045 of 5,000 reads/s were answered, so the read p99 was 29 s and 96,500 reads counted as failed. Twelve answers were checked, and none was wrong |

The views themselves kept up: in seven samples the median `staleness_ms` was 286 to 438, and the maximum 996 to 2,820. The
network carried 5.3 GB/s, or 84 MB/s per machine, of at least 230. The cause of the slow reads was not found. 64 reads hit
the limit of 10,000 prepared statements per connection, so the readers' statement cache is a suspect. Four machines were
emptied as degraded without an injected fault, which reset 317 views.

## One fetch per worker and filter

Distinct filters need 5.4 times fewer rows than the scans of 300 untuned views receive, which suggested saving up to 2 of
21 cores. `fan-out --hosts 24` counted the bytes for `operations`, on about 100,000 events, with each worker as a host.

| Design | Bytes per event |
|---|---|
| Each task fetches its columns, filtered at the log (kept) | 376 |
| One fetch per worker and filter, with the union of the columns; tasks placed without regard to their input | 338 |
| The same, with the views sorted by filter and 25 of them on each pair of workers | 177 |
| One fetch per worker, with the union of the filters | 652 |

Counting rows overstates the gain, because views with one filter read different columns. The third row is no usable
placement: it puts the views that scan all telemetry, which are the busiest, on the same few workers. Placement by load
needs the opposite ([parallelism-under-load.md](parallelism-under-load.md)). That leaves a tenth of the bytes, or about
0.3 cores if the cost follows them.

Requests would not become fewer either. Views have independent epochs, so each would still fetch the rows after the
previous reader's, in smaller batches. In a profile of 44 views at 500,000 events/s, decoding was 5% of the workers' samples in Java
code, and receiving all messages 4%. The shared fetch was therefore not built. The seven copies of each byte are the larger target.
