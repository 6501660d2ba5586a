# Earlier runs on large clusters

All of these precede `9ed61b1f`.

This page has the largest runs on separate machines; [performance.md](earlier-measurements.md#separate-machines) has
those on 12 and 25. [benchmark.md](../docs/benchmark.md#separate-machines) defines the method, and [deployment.md](../docs/deployment.md#sizing) derives sizing rules from these runs.

## Hardware

Each machine is a virtual machine with 8 AMD EPYC vCPUs, 32 GiB of memory and a disk that writes
200 to 500 MB/s through the page cache. All traffic uses TLS. Each load generator shares a machine of its own with a frontend.

The network is a software tunnel, and much slower than a data center's. One machine sends 350 to 790 MB/s
to two others, and 230 to 560 MB/s while all send to all. The rate varies by a factor of two within
minutes. The tunnel's CPU time is not in the core counts below. Some machines lost a quarter of their CPU
time to other guests.

## Full runs

Every machine has 6 workers and a log server, and three also have a coordinator. Each column is one run,
measured after 180 s, so expect variation. No checked answer was wrong, and no read failed.

| | Reference | Untuned | 10 million events/s |
|---|---|---|---|
| Events/s, for 300 views | 2.0 million | 2.0 million | 10.0 million |
| Machines; log groups of 3 replicas; load machines | 12; 4; 3 | 12; 4; 3 | 24; 8; 6 |
| Steady staleness, p99 | 0.36 s | 0.40 s | 0.47 s |
| Worst staleness after each of three worker kills | 0.44, 0.47, 0.45 s | 0.72, 0.68, 0.76 s | 0.70, 0.74, 0.76 s |
| Worst staleness after a log leader's kill; freeze (no reset) | 1.31; 1.08 s | 1.14, 1.17; 0.91 s | Not run |
| Write p99 | 54 ms | 45 ms | 60 ms |
| Read p99 (target: 20 ms) | 10 ms | **31 ms** | 18 ms |
| Cores | 17.0 | 26.2 | 51.8 |
| Network bytes per event | 327 | 462 | 347 |
| Answers checked | 26 | 208 | 18, from the first 300 million rows |

```sh
bin/termflow-bench --connect FRONTEND --load-machines 3 --load-machine-index I --built-in untuned --seed 11 \
  --rate 2000000 --seconds 278 --warm-up 180 --writers 48 --partitions 12 --fault-file faults.txt
```

The last column used `--writers 192 --partitions 24`. Its views over all regions had a parallelism of 8,
or 24 for `vehicle_position`, `traffic_grid` and `active_vehicles`; the other runs used the default.

## More views

Except for the last, these runs are shorter than the 3 minutes that fill every window. All have 2 million events/s.

| Views | Machines | Result |
|---|---|---|
| 1,200 regional ones | 12 | Staleness p99 0.46 s |
| 1,176 over all regions | 12 | Overloaded: the heaviest views fall behind, also with host caches |
| 3,000, on the first release | 100, with 1,008 workers | Staleness p99 0.70 s, and 1.2 to 1.4 s after a kill, with 164 cores |
| 3,000, on `d9b86584`, with full windows | 63, with 1,008 workers and 12 log groups | Input sustained on 118 cores, but only 3,000 of 5,000 reads/s, so readers fell **29 s** behind. The median `staleness_ms` was 0.29 to 0.44 s |

## One log group

Without views, a group of three accepts 4.1 million telemetry rows/s, or 220 MB/s of log. Plain TCP carries
170 to 270 MB/s in the same pattern on the same machines. At 70% of that limit, the write p99 was under
its target of 100 ms in three of eight intervals, 130 to 190 ms in four, and 2.4 s in one.

```sh
bin/termflow-workload ingest --connect FRONTEND --rates 2500000,3500000,6000000 --seconds 15 --rows 8000
```

## Where the bytes go

| Per event, with 300 views | Bytes | Grows with |
|---|---|---|
| Client to frontend, as CSV; not in the totals above | 81 | |
| Frontend to log leader | 28 | |
| Log leader to two followers | 57 | |
| Log to workers | 218 | The number of views |
| Checkpoints, exchanges and results | 54 to 175 | The number of views; it falls as the rate rises |

[journal/log-fan-out.md](log-fan-out.md) compares other ways to distribute the log.
