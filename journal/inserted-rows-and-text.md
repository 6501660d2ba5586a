# Inserted rows and text: Nexmark and storefront

## Problem

Only two Nexmark queries reached 5 times Flink. In profiles of the worker, probes of hash indexes were the largest cost of
nearly every slow query. The first guess was a weak hash, but the mean displacement is 0.67 slots at a load factor of 0.57,
as theory predicts. The probes were cache misses: a batch was looked up, and its slots had left the cache before the insertions.

## Changes

Sampled milliseconds of the named part, for 2 million events, in single runs on a loaded machine. Several changes were in each
run, so the part is what separates them.

| Change | Part | Before | After |
|---|---|---|---|
| An append-only join input or result indexes only a sample of its rows, while the samples find no duplicates | q4, join input | 760 | 234 |
| The same, with the next row | q0, result | 1,202 | 490 |
| Text is interned in windows of 128 values whose misses overlap | q1, result | 2,702 | 1,114 |
| Insertions prefetch their slots again, and skip the first lookup after four batches of new keys | q13, result | 920 | 512 |
| `count(DISTINCT x) FILTER` shares the aggregate of `count(DISTINCT x)`: 2 branches instead of 8 | q16, worker | 11,020 | 2,618 |
| The same, with a loop for casts to date | q15, worker | 2,234 | 682 |
| Equal rows are merged before `generate_series` | q5, worker | 2,544 | 1,252 |
| Regular expressions cache their results; `lower` works on bytes | q21, projection | 4,462 | 1,040 |
| `split_part` works on bytes | q22, projection | 1,152 | 644 |
| A batch is compared with the first rows from its better end | q18, top-N | 1,294 | 724 |

Thousands of events per CPU second on idle machines; the machines differ, and Flink's figures also rose, by a median of 31%.

| | q0 | q1 | q4 | q5 | q6 | q9 | q11 | q13 | q15 | q16 | q18 | q19 | q20 | q21 | q22 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 495 | 377 | 729 | 800 | 621 | 491 | 316 | 169 | 506 | 175 | 713 | 398 | 409 | 273 | 347 |
| After | 1,018 | 565 | 998 | 998 | 964 | 1,042 | 353 | 759 | 2,247 | 516 | 1,347 | 620 | 885 | 980 | 966 |

## A mistake

The first version skipped the index while fewer than 1 in 16 sampled rows were duplicates. That bounds the state, but not a
join's work. In storefront one session is a few percent of the page views, and each of its copies was paired with thousands of
purchases: `country_revenue` was 37 s stale while the other views were within 2 s. A join now needs a sample of 2,048 rows
without any duplicate. Only results keep the tolerance.

## What remains

| Queries | Cause |
|---|---|
| q3, q8, q15, q17 | They take 1.5 to 2.1 CPU seconds in 20 s. q7, whose operators need about 0.1 s, takes 1.1: the fixed cost of a young coordinator and worker is most of it. |
| q11 | Two window operators and two heaps store every row. It needs a session operator. |
| q19 | The top-N and the result each store and intern the rows, and a hot auction's bids pass through the heap before they are discarded. |
| q5, q16 | Each changed group passes through a general join. |
| q13 | The join stores every bid, because a changed label must retract past results, and the result needs a full index for that. |
| q1, q14 | `0.908 * price` has over 18 digits, so each value is encoded and interned as bytes. |

Storefront was run only on 14 cores with a load average of 50 to 110, where its workers starved. At size 1 and 75,000 events/s,
all 144 checked answers of two runs were right. Size 10 did not keep up there and was stopped, so it has no result. Its profile
is flat: interning and reading text take 15%, compilation 12%, and the collector 9%.
