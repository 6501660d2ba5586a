# Limits and measured cores at the full load

The load is 2 million events/s, 300 views and 5,000 reads/s. The limits are estimates from these unit costs, which
were measured on the same AMD EPYC VM.

| Unit | Cost | Source |
|---|---|---|
| A pass over a column, per value | 1 ns | [cost-per-row.md](cost-per-row.md) |
| A sequential copy | 11 GB/s | The same: 5.9 ns per cache line |
| A cache line at random | 13.5 ns | The same |
| A socket write that wakes its reader, and the read | 115 µs | [epoch-leases-and-result-cache.md](epoch-leases-and-result-cache.md) |
| `fdatasync` | 160 µs | 0.26 cores for about 1,650 syncs/s in a profile |

## Measurement

```sh
taskset -c 0-15 bin/termflow-bench --workers 16 --rate 2000000 --seconds 190 --warm-up 130 --readers 128 \
  --samples 0 --check-rows 20000000
```

async-profiler sampled the CPU time of every node every 4 ms, in seconds 150 to 170 of one run of commit 97e8928.
The run checked no answer.

Other jobs used the VM's other 16 vCPUs. Unchanged code cost about 1.3 times more than in a quieter run, and
the engine and the load generator saturated their 16. The report had 13.0 cores and a p99 staleness of 8.1 s.
The table therefore shows where the time goes, and is not the cost on an idle machine.

| Stage | Limit, cores | Derivation | Measured | Why the gap remains |
|---|---|---|---|---|
| Ingest (`COPY`) | 0.09 | 155 MB/s copied and split 8 bytes at a time, and 20 million fields/s in 3 passes | 0.89 | Parsing a number or timestamp takes many instructions, without SIMD. Each of 600 statements/s takes 3 round trips |
| Log append | 0.02 | 57 MB/s copied 3 times: socket, journal, segment | 0.43 | New page cache is allocated for every write. Includes the log's syncs and the merging of small blocks |
| Scan and fan-out | 0.37 | 434 MB/s copied twice, and about 145 million values/s gathered and decoded | 2.36 | The log takes 1.22 to filter and gather and 0.46 to send. Workers take 0.68 to copy and decode. A byte is copied 7 times, mostly into cold memory. Lagging views also read from disk |
| Operators | 0.9 | 82 million rows/s in about 7 passes, and an estimated 25 million random cache lines/s | 2.30 | State is cold in every epoch, and each changed row is also saved for rollback and for readers |
| Exchange | 0.03 | At most 154 MB/s between workers, copied twice | 0.20 | Rows are partitioned, gathered, encoded and decoded in separate passes |
| Checkpoint bytes | 0.04 | 26 MB/s of deltas encoded in 2 passes, sent twice and written 3 times | 0.48 | Changed rows are gathered by column from cold pages. Includes the writes and the index of chunks |
| Standbys | 0 | Optional | 0.31 | Each large task's deltas are applied a second time, for fast recovery |
| Syncs on workers | 0.03 | 16 workers, each syncing every 100 ms | 0.18 | Workers sync every 20 ms, and at once for a large delta, to keep staleness low |
| Wake-ups and messages | 0.69 | 1,000 epochs/s with 6 messages each: one fetch and two copies, with their responses | 1.50 | Views with 2 tasks double the messages and add an exchange. Codecs run with cold caches. This row also has all unclassified time of workers and the log |
| Reads | 0.58 | 5,000 round trips/s | 2.15 | Frontends take 1.81 and workers 0.34. About 2,000 reads/s miss the cache and need a worker and two thread switches. Each lookup binds and compiles its filter |
| Coordinators | 0.09 | 40 ticks/s, each with a message to 16 workers and 3 syncs | 0.55 | Raft passes each entry through several threads on 3 nodes |
| Compilers and collectors | 0 | | 0.82 | 22 JVMs still compile after 150 s (0.35). Collections take 0.47 |
| Total | 2.8 | | 12.2 | |

The quieter run was of commit 078fbf1, before the changes in [cores-at-full-load.md](cores-at-full-load.md). Its
profile had 10.9 cores: workers 6.2, frontends 2.1, log 2.0 and coordinators 0.7.
