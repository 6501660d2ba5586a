# The CPU time of `COPY` and of the log's scans

## Problem

At 2 million events/s of `operations`, the frontends took 4.2 cores and the log 4.3, which the
[workers lacked](saturated-workers.md).

## Method

One thread ran the product's classes on the benchmark's events, without a network. `COPY` is `CopyDecoder` and
`EncodedBatches.encodeRows`. A scan is `BlockScanner` with the scans of all 300 views over 300 ms of new blocks, under ZGC.
Decoding is the workers' `DecodingList` on its responses. The figures are the median CPU time per event, in ns; 500 ns are one core at
2 million events/s. Other jobs kept the 32 vCPUs at a load average of 20 to 130, so both versions ran at the same time on separate vCPUs.
Their checksums were equal: of the bytes for `COPY`, and of the values for scans.

| Stage | Workload | Before, three runs | After | Limit |
|---|---|---|---|---|
| `COPY` | `operations`, `untuned` | 396, 410, 425 | 325, 331, 347 | 75: 142 bytes copied twice, and 16 fields in 3 passes |
| | `freight` | 195, 207, 209 | 146, 146, 151 | 45 |
| Scans | `operations` | 401, 470, 513 | 273, 326, 344 | 120: 95 values in one pass, and 260 bytes copied |
| | `untuned` | 362, 379, 380 | 257, 283, 290 | 35, without the filters |
| | `freight` | 294, 379, 386 | 277, 286, 288 | 95 |
| Decoding | `operations` | 191, 209, 244 | 125, 147, 168 | 95 |
| | `untuned` | 62, 66, 69 | 42, 45, 53 | 29 |
| | `freight` | 123, 147, 151 | 121, 123, 136 | 75 |

The limits use the unit costs of [roofline.md](roofline.md). The sum is 0.6 cores less on `operations`, and 0.4 on `untuned`.
Scans allocate half as much on both. **No pair of cluster runs has confirmed this.**

## Each change by itself

Single pairs on `operations`, each on top of the earlier changes.

| Change | Gain |
|---|---|
| `VectorGatherer` writes a response from the packed values. Numbered text stays numbers, and whole parts are rebased a word at a time | Scans: 8% |
| `SortedBlock` sorts a block once by a column of up to 256 values, so that each `column = literal` is a range | Scans: 24% with the first change, so about 17% |
| Loops with a constant stride for each common width, and no mask in `copyRows` | Decoding: 24%. Scans: 5% |
| `PlainLines` finds separators in several small loops over a `long[]`, which C2 vectorizes | `COPY`: 13 to 17% |
| A frontend measures a cached query's plan once instead of in every epoch, and uses no streams to resolve and pin a view | Not timed. These were about a tenth of the samples of reads on the connections' threads |

## What failed

- **The guess that the number of passes decides.** Numbered text went from about ten passes to one, for 8%. The time was in cache misses: each of twelve
  regions loaded every cache line of a column, long after the previous one. The sorted copy loads it once.
- **One loop for all of `PlainLines`' tests** was not vectorized, because its body exceeds C2's unrolling limit. It gained nothing.
- **Loops without calls in `BytesVectorBuilder`, a table of masks, and a separate pass for NULLs** gave 377 and 363 ns against 364 and 386. They were dropped.
- **Four sorted copies per block instead of two** gave 393 ns against 377.
- **The workers' reduced inlining for frontends and the log.** In one pair of 50 s runs, a frontend compiled for 8 s instead of 19, and the log for 4 instead of 10.
  But their other threads then took 0.65 cores instead of 0.56, and 0.19 instead of 0.17.

## What is left

- These stages explain only 0.8 of the frontends' cores and 0.9 of the log's. **Most of a frontend's time is reads.** With 200,000 events/s and 1,500 reads/s on a tenth
  of `untuned`, it took 0.56 cores without its compilers, and `COPY` a fifth of that. The kernel had 38% of all samples, and the coordinator's confirmation of each read, with its wake-ups, about a quarter.
- A view that is behind the log's cache has every block read from disk, verified and copied three times, with all its columns, and gets no sorted copy.
- `Partition.mergeTail` decodes and encodes small blocks on the main loop, in 4 to 5% of the log's samples.
- Filters such as `IS NOT NULL` and `<>` on text compute a vector of booleans before they select rows.
