# The baseline

The baseline is commit `1358b3820994`, the first version that ran the main job. Later versions
are measured against it.

## Method

One run per rate and commit, alternating, on an otherwise idle 32-vCPU AMD EPYC virtual machine:

```sh
bin/termflow-bench --workers 32 --rate RATE --seconds 160 --warm-up 110 --kills 3 --readers 128 \
  --samples 10 --check-seconds 20
```

The host withheld 23 to 989 vCPU-seconds per run, most of all in the baseline's first. Each run
checked 57 to 129 answers, and none was wrong.

## Figures

| Commit | Events/s | T5: steady p99 | T1: median, worst | T3: extra p99 | Read p99 | Engine cores |
|---|---|---|---|---|---|---|
| `1358b38` | 300,000 | 0.335 s | 2.77, 3.87 s | 0.025 s | 243 ms | 14.3 |
| `1358b38` | 1,000,000 | 0.382 s | 3.63, 4.99 s | 0.072 s | 81 ms | 19.0 |
| `1358b38` | 1,445,000 of 2,000,000 | 61 s | 61, 67 s | 4.3 s | 1,213 ms | 20.7 |
| `047dfcd5f8b5` | 300,000 | 0.315 s | 0.86, 1.02 s | 0.007 s | 13 ms | 8.8 |
| `047dfcd5f8b5` | 1,000,000 | 0.329 s | 1.07, 1.16 s | 0.004 s | 12 ms | 11.2 |
| `047dfcd5f8b5` | 2,000,000 | 0.383 s | 1.51, 2.19 s | 0.038 s | 27 ms | 16.2 |

The highest rate that the baseline sustained is 1,000,000 events/s. With 400 workers, its successor
`375e2d8` started and committed all 300 views, but kept up with neither 200,000 events/s nor the reads
on 22 vCPUs; [worker-jit-and-wake-ups.md](worker-jit-and-wake-ups.md) continues from there.
