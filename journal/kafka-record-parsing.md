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

The profile is flat. The largest entry, 11% of the samples, is the copy of each CSV record into the
splitter's buffer; splitting in place would remove it.
