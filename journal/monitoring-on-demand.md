# Monitoring is computed on request

## Problem

An operator needs staleness, its cause and the first failure for up to 3,000 views on 400 workers.
With that many JVMs, wake-ups and loaded classes cost more than rows.

## Options

| Option | Assessment |
|---|---|
| A Prometheus registry and HTTP server in every node | Not built: 400 more ports to secure and discover, and a library to load and compile in every worker. A frozen worker, the interesting case, reports nothing. |
| Activity piggybacked on heartbeats | Not built: it costs all the time, for a panel that is rarely open. |
| The frontend asks on request | Chosen. The coordinator already knows staleness, commit time, offsets and the missing acknowledgements. |

Only three things are unknown to the coordinator. What a task waits for is asked of one view's
workers while its panel is open. Disk size and refusals are asked of every node, at most every 10 s.
Responses are shared for 500 ms, so the number of browsers does not change the coordinator's load.

Commit and reset times are gauges of the latest value per view. A histogram would need counters that
survive a change of leader, and the reset history is bounded, so sums over it can fall.

## Finding the input that holds up a barrier

The missing acknowledgements are not enough: one slow task keeps all others waiting at the next
exchange, so every task is missing. The tasks are ranked instead. One that does not answer comes
first, then one that waits for storage, then one that computes, and last those that wait at an
exchange, earliest exchange first. With channels held by fault injection, the page marked the first
exchange of a join within one refresh.

## The page

- It has no framework and no build step. A refresh builds new nodes and copies only the differences,
  because replacing a row between mouse-down and mouse-up loses the click.
- Sorting healthy views by staleness would reorder the table every second, so they sort by name.
- A storm has thousands of resets but few causes, so the server groups them by cause.
- The Content-Security-Policy requires Trusted Types, so the browser refuses any attempt to parse a
  string as markup, also in later changes.
- Without a password on loopback, any web page could read the data by DNS rebinding; the server
  checks the `Host` header.

## Cost

CPU time per uncached request, on a real cluster of 6 workers, from alternating windows of 12 requests
with and without them, and without compiler threads. The first window of each kind, before the JIT had
run, cost 2 to 7 times as much in the frontend. Workers showed no difference above their noise.

| Request | Views | Frontend, ms | Coordinator, ms | Compressed size |
|---|---|---|---|---|
| Dashboard refresh | 300 | 6 to 7 | 2 to 4 | 4 kB |
| Scrape | 300 | 13 to 24 | 0 to 4 | 15 kB |
| Dashboard refresh | 3,000 | 15 | 15 | 33 kB |
| Scrape | 3,000 | 72 | 14 | 121 kB |

With 300 views, an open dashboard and a scrape every 15 s together take about 0.01 cores. With 3,000
views the page keeps Chromium's main thread 15 to 23% busy, also while 1,100 views reset.
