# Checkpoint compression

## Problem

Every checkpoint byte is sent twice and synced three times. The design assumed that compression would
cut that by a useful factor. Chunks were already bit-packed by column
([state tables](state-tables-and-row-id-deltas.md)).

## What was built

LZ4 (`lz4-java` 1.11.2, native) on each chunk, where it is encoded; a chunk that did not shrink was
stored plain. It is the commit "Compress checkpoint chunks with LZ4", with the switch
`-Dtermflow.checkpoint.compression=true`.

## Measurements

`OperatorBenchmark` with one view of each of the 21 freight shapes, at the full rate, 2 tasks and
epochs of 300 ms. One run each on a busy machine, so the CPU times are rough; bytes do not depend on load.

| 30 s of input | Deltas | Chains | Operator and checkpoint CPU |
|---|---|---|---|
| Off | 1.96 MB/s | 13.2 MB | 0.091 cores |
| LZ4 | 1.88 MB/s | 12.3 MB | 0.103 cores |

The chains after 130 s, compressed on their own:

| Shape | Share of all delta bytes | LZ4 | Zstandard, level 1 |
|---|---|---|---|
| `vehicle_position` | 42% | 1.00 | 1.00 |
| `current_status` | 17% | 0.92 | 0.88 |
| `fuel_by_type` | 16% | 0.95 | 0.90 |
| `late_by_customer`, the best | 3% | 0.72 | 0.66 |
| All, weighted by delta bytes | | 0.956 | 0.933 |
| CPU per byte, on the chains above 1 MB | | 1.0 to 2.4 ns | 3.5 to 12 ns |

## Choice

Off, and removed. The guess was wrong: after bit-packing, what remains is mostly the mantissas of
coordinates and speeds, which are noise. LZ4 saves 4% of the bytes, and would load a native library into
every worker. States with long, similar strings may compress better; that was not measured.

## Second attempt: text keys

The last sentence mattered. The `untuned` views have text keys, and their deltas filled the disk
([disk-bytes.md](disk-bytes.md)). These are 72 MB of their stored chunks, from 32 views at 400,000 events/s, before
the time-major panes and the tighter column encodings. The machine was busy, so the times are high.

| | LZ4 | Zstandard -5 | -1 | 1 | 3 |
|---|---|---|---|---|---|
| Size | 0.64 | 0.66 | 0.55 | **0.50** | 0.49 |
| Compression, ns per byte | 2.6 | 2.8 | 4.0 | 5.2 | 7.5 |
| Decompression, ns per byte | Not measured | 1.1 | 1.4 | 2.1 | 2.1 |

At level 1, single views ranged from 0.15 to 0.88. That level is now used, by the task that writes a chunk, once for three copies. Holders,
repairs and handovers never decompress. At the deltas' 106 MB/s it would cost 0.55 cores and save 160 MB/s of disk writes,
and half of the bytes that are sent. The ratio after the later encodings was not measured by itself.

- A chunk that shrinks by less than an eighth is stored plain, and its task then tries only every 16th chunk at most. That bounds
  the cost for states like the freight views'.
- `zstd-jni` was already a dependency through the Kafka client. A worker loads it at its start, from `/tmp`.
- The simulation padded rows with one repeated character, which now took no space. Five cases of `PlannedMoveTest` failed, because a move
  finished before it could be interrupted. The padding is now random text of the same length.
