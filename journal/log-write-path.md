# The write path against its limits

## Problem

One group peaked at 2.0 million telemetry rows/s with a p99 of 1 s, and nobody knew how much of that was
the network. All runs here use 8-vCPU virtual machines, TLS, and `termflow-workload ingest --rows 8000
--writers 48`. These machines had faster links than those in rows-beside-raft.md: before any change, the
rack already took the untuned workload's 2 million events/s, with a write p99 of 82 ms and 11.4 log cores.

## Limits

| Plain test | Result |
|---|---|
| One machine sends to two others | 356 to 793 MB/s |
| The log's pattern (client to leader to two followers, 48 blocks of 500 kB in flight), one connection per pair | 89 to 223 MB/s of input; typically 170 |
| The same with four connections | 92 to 282 MB/s; typically 220 |
| As a chain through one follower, one and four connections (one set of machines) | 204 and 280 MB/s, against 201 and 227 |
| CUBIC instead of BBR (one run) | 71 and 134 MB/s |
| Writes of 500 kB with a sync | 195 to 265 MB/s, and 3 s of CPU time per GB |
| The same with `O_DIRECT` | 900 to 1,240 MB/s, and 0.3 s per GB |

The first row overstates the limit by half, because it omits the leader's input. On these machines the
first touch of a memory page is very slow, which makes the page cache and a growing heap expensive.

## Changes

The network varied by a factor of two between minutes, so small differences in rates mean nothing.

| Change | Its own gain |
|---|---|
| Row files bypass the page cache | Writing them fell from 18% to 5 to 10% of a follower's samples. The first read of rows that have left the heap now needs the disk |
| `COPY` encodes each batch at once, on its own thread | Collections fell from 36% of a saturated frontend's samples to about 2% |
| Those two together (one run each) | At 2.5 million rows/s, p99 662 to 106 ms. The peak did not rise: 3.3 and 2.9 million |
| A dictionary stores its common prefix once | 62.4 to 54.3 bytes per row |
| `COPY` validates only new dictionary values | 505 to 430 ns per row |
| Fetches gather text without hashing it | 51 to 13 ns per key, for 4% more bytes; 24 to 8 ns for 2,000 distinct values, for 22% more |
| A loop per follower encrypts and sends | Not shown: peaks of 3.7 and 3.4 million with it, 3.3 and 4.3 without. It stays because it takes about 0.2 cores off the loop that commits |
| Four connections per follower, with the JDK's TLS | None: peaks of 2.7 to 3.6 million in four groups, against 3.0 to 4.2 |
| The same with [BoringSSL](native-tls.md) | 4.0 to 4.2 million, against 3.0 to 3.8 |
| Retention's syncs alternate with appends (single server, 24 partitions, busy disk, two runs each) | p99 118 to 194 ms before, 52 to 100 ms after |

The chain was not built. It gained a quarter at best, and makes one follower depend on the other.

## Result

Four groups ran at once, each rate twice for 15 s. The plain test followed on the same machines.

| Group | Plain limit, four connections | Peak | p99 at 136 MB/s | At 163 MB/s | At 190 MB/s |
|---|---|---|---|---|---|
| 1 | 168 to 205 MB/s | 222 MB/s | 2,350, 188 ms | 195, 759 ms | Not sustained |
| 2 | 247 to 264 | 219 | 111, 62 | 109, 218 | 79, 67 |
| 3 | 257 to 273 | 229 | 148, 69 | 85, 87 | 138, 133 |
| 4 | 168 to 218 | 224 | 130, 61 | 340, 177 | 101, 268 |

The peak is the network's limit. At 70% of it, the p99 was under 100 ms in three of eight intervals, so
T24 is missed. The tail hardly depends on the rate below saturation, which suggests pauses of the shared
hosts; the plain test's own p99 was not measured. Group 1's leader resigned twice for delayed requests.
The first seconds after a start have a p99 of 1 to 5 s, while the code is compiled.

On the rack, half of a log server's time is now the compiler and Ratis, not rows.
