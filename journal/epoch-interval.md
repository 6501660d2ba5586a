# A fixed epoch interval, or one per view

Much of an epoch's cost is fixed: messages, wake-ups and three syncs. By default a view's interval is
twice its commit latency, between 300 and 600 ms. `-Dtermflow.epoch.ms=N` fixes it instead.

## Measurements

Single runs of the full load on 32 workers and an otherwise idle 32-vCPU machine. The fixed rows are of commit
b24ff02, measured from second 100 to 140. The first default row predates the changes of cores-at-full-load.md; the
second is of 8137fac, from second 180, when the compilers have finished more.

| Interval | Cores | Workers | Staleness p50 | p99 |
|---|---|---|---|---|
| Fixed, 150 ms | 12.07 | 7.62 | 0.116 s | 0.198 s |
| Per view (6e4ffb0) | 11.42 | 6.96 | 0.179 s | 0.332 s |
| Per view (8137fac) | 9.68 | 5.74 | 0.190 s | 0.343 s |
| Fixed, 600 ms | 8.84 | 4.95 | 0.341 s | 0.638 s |

On an idle machine almost every view stays at 300 ms, so the default is then a fixed 300 ms. Half of that
misses the 11-core target, and twice that misses the staleness target.

The choice per view matters under saturation: it halves the number of epochs when commits are slow
([worker-jit-and-wake-ups.md](worker-jit-and-wake-ups.md)). A fixed 300 ms was not run against it on a saturated
machine. The default stays per view, and the setting serves users with another staleness limit.
