# Parsing Kafka records

## Problem

Kafka input should reach 2 million events/s, and one malformed record must not cost its neighbors.

## Design

- Records are read as slices of the fetch buffer, and parsed by COPY's value parsers straight into
  column builders. CSV reuses COPY's splitter.
- A flat JSON object without escapes is scanned in place, trying the next column's name first. Any
  other record goes to Jackson, which also words the errors. A test mutates 200,000 records and checks
  that Jackson agrees with every one that the scan accepts. Jackson alone was not timed.
- Builders cannot remove a value. A row that fails halfway is padded with NULLs and dropped by one
  gather, so valid batches pay nothing.
- Each partition has one write in flight while the next batch is parsed.

## Measurements

`KafkaBenchmark`: a backlog of 3 million GPS events in 4 partitions, lz4, one broker, one frontend
and one log server on a RAM disk, no views. The machine was heavily shared (load average 200 to 600
on 32 cores), so the rates vary widely. Four consecutive runs each; the first CSV run includes JIT
warm-up, and part of the series with 4 readers ran under the profiler.

| Format | Readers | Thousand events/s | Thousand events per second of frontend CPU |
|---|---|---|---|
| CSV | 1 | 303, 526, 439, 556 | 262, 718, 538, 616 |
| JSON | 1 | 436, 549, 452, 381 | 642, 658, 540, 515 |
| CSV | 4 | 941, 1222, 1400, 1629 | 390, 703, 865, 896 |
| JSON | 4 | 1640, 1618, 1380, 962 | 576, 629, 629, 752 |

The log server stored 1.3 to 4.6 million events per second of its CPU. At these costs 2 million
events/s need 3 to 4 frontend cores; that rate itself was not reached with 4 readers here.

## Second measurement

Those runs lasted 2 to 3 seconds, so JIT compilation was a large part of them. With a backlog of 8
million events, 4 readers, the log on disk and a load average near 80 on 14 shared cores, the unchanged
code reached 2.0 to 3.3 million events/s after its first run. Wall rates vary with the other load, so
the table has the frontend's CPU time per event, without compiler threads, in the second and third run
of one JVM.

| Version | CSV, ns | JSON, ns |
|---|---|---|
| Before | 1041, 1030 | 1289, 1163 |
| Digits, names and strings by 8-byte words, and polls of 512 records instead of 4,096 | 831, 846 | 1063, 928 |
| The same with polls of 128 | 888, 878 | 1074, 992 |
| Polls of 512 with `-XX:AllocatePrefetchInstr=3` | 846, 853 | 1060, 1038 |

The chosen version ran at 1.9 to 3.7 million events/s, and the log server took 300 to 400 ns per event.

- The words alone, with compiler threads included, took JSON from 1365 to 1220 ns, and CSV from 1116 to
  1098 ns, which is within the noise. The expected gain was larger.
- The 11% that the first profile showed for copying a CSV record was mostly a cache miss: a poll of
  4,096 records leaves over 1 MB of objects. The copy itself is under 2%, so it stays.
- A third of the remaining time is inside Kafka's consumer, which decompresses each batch and allocates
  a buffer and several objects per record. Avoiding that needs a fetch client of our own.

`KafkaBenchmark` on the final code, whose digit parser is COPY's, ran on the same busy cores with its
broker on the quick compiler. It gave 0.95, 1.46, 2.25 and 2.18 million CSV events/s, and 0.84, 1.23, 0.85
and 0.72 million JSON events/s. After the first run, a second of frontend CPU, compilation included,
stored 0.76 to 1.05 million events. The JSON readers together ran on only about one core.

With 12 vCPUs to itself and 4 readers, commit 337b014 gave 2.4, 3.6, 3.9 and 4.6 million CSV events/s, and 3.3,
3.5, 3.5 and 3.4 million JSON events/s. The rate has not been measured with views reading the table.
