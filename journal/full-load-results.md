# What the full load still misses

[docs/performance.md](../docs/performance.md) has the figures. This entry gives each miss its cause, and
the attempts so far.

| Miss | Cause | Attempts |
|---|---|---|
| 2.8 times fewer cores than Flink, not 5 | Termflow's cores include ingest, the log and reads, about 4 of 9 at the full load, which Flink is spared. The rest is spread thinly; no method has over 5% | [Generated loops](generated-loops-or-shared-kernels.md), [cheaper operators](cost-per-row.md), [a result cache](epoch-leases-and-result-cache.md), [COPY by column](copy-and-pipelined-inserts.md), and [fewer tasks and shared gathers](cores-at-full-load.md) took 16.2 cores to 9.7 |
| T12 at the full rate on one machine: 2.46 s | Three log replicas share one disk and the cores with 400 workers. Staleness reached 3.2 s between the faults too | [Faster elections, standing connections and shared log entries](leader-failover.md); [reads from followers](log-groups.md). It holds at 1.5 million events/s |
| T13's median at 13 MiB: 1.0 s | Below 32 MiB there is no standby, and with one view on 4 workers the replacement JVM has never run the plan. The freight load, whose workers are warm, has 0.38 s | [A training run for the JVM's cache](worker-jit-and-wake-ups.md); [prefetching during the restore, and a warm-up run on standbys](standby-and-rollback.md). A lower standby threshold would probably meet it, for twice the memory of every small view |
| T13's median at 10 GB: 0.79 s | One kill, 0.04 s over the limit | [Standby, rollback and warm-up run](standby-and-rollback.md) took it from 59 s to 1.32 s, and then to this |
| T14: one reset, and memory not flat | A new view is divided if it is far busier than the rest, which happened on the slower host. Old generations fill slowly before their first collection | [Three limits on that rule](automatic-parallelism.md); [full collections on heap growth](cores-at-full-load.md) |

## The host decides the tail

The 400-worker load takes 16 of 32 vCPUs on a quiet host, and 18 to 22 on a shared one, where the same
instructions are slower. The 30-kill run had a worst case of 0.64 s with 28 vCPU-seconds withheld, and 1.56 s
with 1,218. A short run on another shared host had 1.75 s, on the busiest view.  Record the withheld time with every figure.

## A lead for the commit gaps after a partition

[The audit](audit.md#the-release-audit) found gaps of up to 3.0 s when a second fault follows a healed partition.
Connections between nodes set no `TCP_USER_TIMEOUT`, so one with unacknowledged data stays open through a partition,
and then waits for its next retransmission, which can take as long as the partition did. A standing connection to a
coordinator follower would look usable in that time. This is a guess, and has not been tested.
