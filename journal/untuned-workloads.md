# Workloads that the engine was not tuned for

## Problem

The freight workload has integer keys, bounded state and one way to write. Other shapes and
interfaces could be slow without anybody noticing. Every figure below is one run on 10 shared vCPUs
with a load average of 50 to over 400, so elapsed times are pessimistic.

## Interfaces

`bin/termflow-workload interfaces`, with one connection and 2 workers. CPU time is that of all nodes,
and includes their JIT compilation.

| Operation | Rows/s, size 1 | Rows/s, size 10 | CPU µs per row, size 10 |
|---|---|---|---|
| `INSERT`, one row each | 136 | 222 | 4,860 |
| `INSERT`, batches with autocommit | 308 | 419 | 1,940 |
| `INSERT`, batches of 500 in transactions | 2,694 | 3,053 | 233 |
| `COPY FROM`, text | 1,555,000 | 2,201,000 | 0.44 |
| `COPY FROM`, csv | 2,041,000 | 2,668,000 | 0.34 |
| `COPY FROM`, binary | 1,793,000 | 3,415,000 | 0.30 |
| View over a backlog (1.5 or 15 million rows), 1,000 groups | 1,461,000 | 6,397,000 | 0.27 |
| The same with one group per row | 839,000 | 1,403,000 | 1.03 |
| `COPY TO` from that view | 3,137,000 | 1,636,000 | 1.17 |
| `SELECT *` from it, with a fetch size | 3,178,000 | 3,012,000 | 0.66 |
| Lookups by key in it, the first 100 | 90 | 146 | 13,700 |

The worst gap is `INSERT`: even in a transaction, where a batch is one durable write, a row costs
about 700 times as much CPU as in `COPY`. [This was fixed later](copy-and-pipelined-inserts.md). With autocommit, each
statement of a batch also waits for its own sync. The lookups ran on cold code.

## Storefront

At size 1, with 12 views, 2 workers and 60,000 events/s, both runs kept the rate and every checked
answer was right.

| Load average | Worker cores | Staleness p50 | Staleness p99 |
|---|---|---|---|
| About 110 | 1.11 | 0.22 s | 2.8 s |
| 65 to 220 | 0.84 | 19.9 s | 42.4 s |

Hash index probes and insertions were 29% of a worker's samples in the better run. The stalest views
were the join of two streams on text and the `EXCEPT`.

Size 10 has no result. In a run with 6 views at 150,000 events/s the machine ran out of memory and
CPU under other work; the views were mostly not running, and it was stopped.

On an idle 32-vCPU machine, size 10 with all 12 views on 8 workers kept 200,000 events/s with 3.8 cores and a
p99 staleness of 0.47 s (commit 6e4ffb0, 15 answers checked). Workers held 53 GB, before full collections were
added. The worst gap was the division of two growing views, which made them up to 8.3 s stale. It remains.

## Two sets of 300 views with text keys

The reference views showed nothing about other people's SQL, and one percentile over all reads hid the few views
that lag. `workloads/untuned` and `workloads/holdout` each have 68 shapes: 58 for five regions each, and 10 over all
rows. One model wrote both, without reading the planner or the operators. It had read the user manual, the list of
planned optimizations and `workloads/examples`, and both sets share a schema, so they resemble each other more than
two customers' views would. `holdout` was neither read nor run for the changes to the planner.

| Decision | Alternative | Reason |
|---|---|---|
| One schedule and one set of key distributions for both schemas | A second generator | A difference in cost then comes from the views and row formats |
| The benchmark polls each input view's epoch every 100 ms | Only the epochs that readers happened to see; `termflow.get_prefix` | A view is read once per second, which would add up to 1 s to its dependents' staleness. Polling also works on `1c89524`, and checks the inputs' prefixes against each other |
| A view's cost is its tasks' step time, from their acknowledgements | Thread CPU time | It was already measured. It omits standbys, and counts time lost to other processes |

Before any change to the planner, every fifth view of each set ran, and 237 answers at 50,000 events/s were right.

## A third workload

After the first rules, `untuned` took 5.0 worker cores at 200,000 events/s, but `holdout` still took 14.1 of
the release's 17.4. Fixed costs were the first guess, and wrong: they were 2.2 cores. `idioms` was then written
to find expensive shapes without looking at the holdout's. Its author had also written the holdout, but did not
have its text, so the two are less independent than workloads of two authors.

Two of its shapes, in process at 100,000 events/s; single runs:

| Rule | View | Cores before | After | MB before | After |
|---|---|---|---|---|---|
| `NOT EXISTS` of a greater row of the same key is a top-1 | `latest_ping_by_not_exists` | 0.21 | 0.015 | 13 | 7.5 |
| The first and last value of a partition are a join with a top-1 | `fuel_by_first_and_last` | 0.19 | 0.14 | 32 | 36 |
| The same, with `DISTINCT` applied before that join | | | 0.029 | | 25 |

`above_correlated_average` differed once from DuckDB with the factor 1.8. DuckDB's `avg` is a double, so it
probably decided an exact tie differently; the factor is now 1.800001.
