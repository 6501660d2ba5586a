# What reaches the disk

## Problem

`untuned` at 2 million events/s wrote 469 MB/s, against a target of 250 ([where-the-time-goes.md](where-the-time-goes.md)). The
coordinators seemed to write 27 MB/s at any load, and obsolete chunks took 22 GB.

## Device bytes against payload

Measured on a private ext4 on a loop device, whose counters have only this cluster's writes.

| 200 writes with `fdatasync` each | Device bytes per write | `write_bytes` of `/proc/PID/io` |
|---|---|---|
| Append 2,000 bytes | 10,199; with a file system journal 22,466 | 6,103 |
| Overwrite 2,000 bytes | 6,164 | 6,082 |
| The same in a file that was filled in pieces of 256 KiB | 6,123 | **76,513** |
| Append 70,000 bytes | 78,192 | 74,076 |
| Overwrite 70,000 bytes | 74,219 | 74,076 |

- **The coordinators' 27 MB/s do not exist.** Linux counts a whole folio when a process dirties it, and writes only its dirty blocks. Ratis
  fills its segment 64 KiB at a time. In a run where the coordinators showed 8.9 MB/s, the device received 1.5 MB/s beyond the log's and the workers' counts.
  The guess that `StorageMarker` wrote them was wrong. Their real cost was flushes and CPU time: see
  [log-position-beside-raft.md](log-position-beside-raft.md).
- **The stores add little**: 4 to 8 KiB per sync. The bytes were the deltas themselves.

## Options

| Option | Result |
|---|---|
| [Compress chunks](checkpoint-compression.md#second-attempt-text-keys) | Built: 0.50 of the bytes |
| Compress the log's blocks | Not built. LZ4 leaves 0.93 of the telemetry, and Zstandard at level 1 0.73, at 3.1 ns per byte. That is about 30 MB/s for 0.35 cores and 1.3 ms per write, and CPU time is now the scarcer one. Bit-packed dictionary codes and decimal doubles would save most of it for less |
| Replicate each epoch and sync less often, or replay the log | Not built. Three copies of all deltas are now about as large as the log, so it could save 40% at most. It needs a second, merged chain per task, and retention that waits for it |
| Delete obsolete chunks before 31 s | Not built, see below |

## Result

24 workers at 2 million events/s on an idle 32-vCPU machine, seconds 55 to 85, one run each, so long windows were not full. No answers were checked.
"After" also has the time-major panes, the column encodings and the automatic parallelism, so it does not show one change's gain.

| | `untuned`, before | After | Reference views, before | After | `operations`, after |
|---|---|---|---|---|---|
| Events per second | 1.68 million | 2.00 million | 2.00 million | 2.00 million | 1.88 million |
| Disk writes, MB/s | 323 | 201 | 223 | 179 | 292 |
| Staleness p50, p99, s | 7.2, 17.9 | 0.33, 1.8 | 0.19, 0.34 | 0.19, 0.35 | 10.8, 60 |
| Write p50, p99, ms | 4,698, 16,769 | 33, 221 | 18, 34 | 13, 28 | 68, 3,011 |
| Engine cores | 20.8 | 20.7 | 11.1 | 10.5 | 26.8 |
| Workers' files; state, GiB | 14.0; 5.2 | 4.4; 5.6 | 14.2; 2.9 | 5.3; 2.8 | 10.9; 8.7 |
| vCPUs waited for the host, s | 314 | 88 | 0 | 0 | 1 |

`operations` did not finish in time before the changes. It is now limited by CPU time, and some of its views never caught up.

## Obsolete chunks

Each copy now takes 0.3 to 0.6 times the state, against a limit of 3, so the 31 s stay. To shorten them safely, each frontend would have to
confirm, against a time that the leader issued, that it has no pin or read from before that time. A silent frontend and a new leader would count as
pinning everything. Standbys and subscribers also use obsolete chunks without naming them.
