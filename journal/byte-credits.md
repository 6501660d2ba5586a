# Byte credits for a worker's input

## Problem

A fetch had no byte limit, so a worker learned the size of its input only when it had arrived. Four
admission queues then decided what to discard: for fetches, large responses, the input of slow
expressions, and input views. Each had a timeout that let it exceed its limit to avoid a deadlock, and
channels had no limit but 4 MiB each. The timeouts and the channels ended workers
([CRASH-20](bugs/crash-20-rescaled-view-of-wide-rows.md), [CRASH-21](bugs/crash-21-restarts-under-large-rows.md),
[CRASH-26](bugs/crash-26-unreserved-channel-data.md)). The shared queues delayed unrelated views
([HANG-44](bugs/hang-44-input-of-same-table.md), [PROMISE-47](bugs/promise-47-large-responses-share-a-queue.md),
[PROMISE-52](bugs/promise-52-slow-views-hold-fetch-limit.md)).

## Design

A worker has one `CreditPool`, without timers. An input holds credit from before its request until the
task's program has no step left, no evaluation in progress, and no blocked exchange after that input.

- **Exclusive credit.** 256 KiB per input. The log (`BlockScanner`) and the channels (`SendQueue`) divide
  their data to fit any credit, so a view of small rows needs nothing from the pool.
- **Borrowing.** The pool is a third of the heap. An input borrows an eighth of its free bytes, or half
  for what cannot be divided. With `n` backlogged inputs, about `8 / (n + 8)` of the pool stays free.
- **The log** gets a credit with each `PartitionRead`. If the first row exceeds it, the response has only
  that row's size. A reader asks for a multiple of its recent responses, and for no more than it
  consumes in a second (`FetchSize`), so idle and slow views borrow nothing.
- **A channel** asks for a window with a `ChannelDemand`, which is queued with its data. The window ends
  at the epoch's barrier, because granted credit cannot be revoked. An exchange that exceeds its
  exclusive credit therefore pays one round trip per epoch. The sender is charged for what it keeps.
- **An input view** is read in parts. `ReadResult` and `ReadNextPage` carry the rest of the part's credit, and the owner ends a page
  at half of it. If a batch exceeds it, the owner returns only the size and closes the cursor, and the reader repeats the part with
  twice that credit. Keeping the batch for the next request was rejected: 40 dependents would make the owner hold 40 copies of a large row.
  The first credit is twice the size of the recent parts, so a steady stream repeats nothing.
- **A checkpoint** takes credit for the largest value in the task's state before it encodes a delta, and its uploads are charged until
  they are durable (`CheckpointCredit`). A task whose uploads exceed its share waits for them, and for nothing else.

## The deadlock on a large row

A row that crosses an exchange holds credit on one worker while it waits for credit on another.

| Option | Result |
|---|---|
| Wait for the pool | Deadlocks in `model/credits.pml` |
| Let one row per worker exceed the pool | Deadlocks: each worker's row waits for the other worker |
| Exceed the pool after a timeout, as before | Has no bound (CRASH-21) |
| Fail the view | A valid row would stop a view because of other views' load |
| Spill the row | Not built. The operators need the row in memory, so the wait only moves |
| Let one row per worker and stage exceed the pool (chosen) | No deadlock. The excess is one row per stage |

Stage 0 is the sources, and stage `e + 1` is exchange `e`, unless that [feeds no other](bugs/hang-561-credit-deadlock-across-epochs.md). The model also deadlocks if credit is granted
for an epoch that the receiver has not begun, or if a blocked exchange delays the release of later stages.

An evaluation can hold an overdraft for hours. Plans with superlinear expressions therefore have
overdrafts apart from those of other plans.

That was not enough: 36 slow views of one table held the pool and their stage's overdraft, and a fast
pattern on another table never got its large row ([HANG-45](bugs/hang-45-input-of-unrelated-views.md) again).

| Option | Result, by the pool's rules |
|---|---|
| Limit a relation's share of the pool | Views of the same table wait sooner, and a row above half of the remainder still waits |
| One overdraft per stage and relation | The excess grows with the number of tables |
| The same, while all overdrafts total under a quarter of the pool (chosen) | The excess grows by at most that quarter and one row |
| One per row of a table too, while all total under an eighth (chosen) | A fast view of the same table gets another row ([HANG-44](bugs/hang-44-input-of-same-table.md)). With the quarter as its limit, one table could use up the other relations' overdrafts |

A stage without a holder still always grants, so the model's argument holds; it does not model the further
holders. Nor does it model checkpoints, which are a last stage whose holders wait for no credit.
A fetch counts for its large row. Input views, exchanges and checkpoints count for the set of the plan's sources.

## Why the first version was not merged

The commits `d1fd67db` to `060a0c13` had the design without credit for pages and checkpoints. Its findings were examined on workers of 256 MB with 50 views
and rows of 3 MB, in single runs on a saturated machine.

| Finding | Result |
|---|---|
| Join views still ended the worker | Their checkpoints. Input credit had returned before the tasks encoded their deltas, one step each in turn, and each kept the section's buffer, its chunk and its upload. Arrays of bytes reached 153 MB, and the largest in a later heap dump belonged to `CheckpointChain`. With 50 views and two rows of 4 MB, the worker ended without `CheckpointCredit` and the earlier release of that buffer, and needs 18 s with them. The two changes were not measured apart. Three probes of stalled joins, the first guess, ended no worker |
| A light view waited 8.8 s beside stalled joins, against 1.3 s | Not reproduced as a difference. With the value carried through two joins, it waited 6.8 s and then over 20 s with credits, and 9.8 s and over 20 s without. Its task reported no wait for input, so the probable cause is long steps ([HANG-15](bugs/hang-15-large-rows-and-sorted-reads.md)) |
| A slow view blocked a fast one of the same table | Fixed for another row. The rest is [HANG-300](bugs/hang-300-credit-of-slow-views.md) |
| `ReadResult` carried no credit | It does now |

The planned size of a delta was rejected as its credit: it is extrapolated from earlier sections, so it misses the first large row.

## Measurements

Of the first version, single runs of `termflow-bench --scenario catch-up` with 30 views and 3 workers, on four cores that other
work also used. All but the last precede the rate limit of `FetchSize`.

| Load | Code | Workers' cores | Staleness, p50 and p99 | Catch-up, median view |
|---|---|---|---|---|
| 100,000 events/s | `9ed61b1f` | 0.39 | 0.17 s, 0.33 s | 19.3 times the input rate |
| | Credits | 0.35 | 0.15 s, 0.33 s | 18.1 |
| 300,000 events/s, parallelism 2 | `9ed61b1f` | 0.65 | 0.21 s, 0.63 s | 5.5 |
| | Credits | 0.58 | 0.28 s, 3.5 s | 10.9 |
| | Credits, under less other load | 0.63 | 0.19 s, 0.35 s | 12.2 |

The cause of the p99 of 3.5 s was not isolated.

With 90 slow views in the script of PROMISE-52, no worker ended, but the healthy views fell 15 s behind.
The guess that slow views held the pool led to the rate limit of `FetchSize`, which changed nothing there.
In that run the heap was 40% full, and a worker's loop got 5% of a core on the overloaded machine.

## Limits

- Credit cannot be taken back from a running evaluation or a stalled join: [HANG-300](bugs/hang-300-credit-of-slow-views.md).
- A part of an input view is not divided to fit the available credit, so it waits like a large row, even if its rows are small.
- Credit counts input, not what operators make of it: the decoded copy of the current batch, or a join's
  output. Only a plan that expands arrays or documents is charged more; see [CRASH-50](bugs/crash-50-expanded-arrays.md).
- A task whose state once had a large value takes credit for it in every checkpoint. A row that is wide only through many columns is charged after its encoding.
- The two epochs of a part, and hedged attempts, are requested with the same remaining credit. A page that then does not fit is dropped on arrival.

## Tests that ran

Each ran once, on four cores of a machine with a load of 40 to 200, and with the present worker code.

| Tests | Result |
|---|---|
| Unchanged but for their line `Expected failure`: `rescaled_view_of_wide_rows_ends_workers` (CRASH-20), `restarts_under_large_rows_end_worker` (CRASH-21), `join_channels_exhaust_worker_heap` (CRASH-26), `slow_patterns_block_input_of_fast_pattern` (HANG-44), `large_responses_delay_other_table` (PROMISE-47), `slow_views_limit_fetches_of_other_table` (PROMISE-52) | Pass |
| In `guards`: `cached_call_results_end_worker`, `costly_backlog_after_cheap_rows_commits_nothing`, `lagging_dependent_repeats_unchanged_rows`, `large_rows_of_many_views_end_worker`, `long_calls_on_large_values_are_not_preempted`, `slow_calls_on_stored_value_end_worker`, `slow_calls_on_view_value_end_worker`, `slow_view_blocks_input_of_other_view`, `slow_views_block_input_of_same_table`, `table_and_view_inputs_share_one_waiter`, `time_slices_exhaust_worker_heap` | Pass |
| In `recovery`: `dependents_are_exact_with_divided_parts`, `dimension_update_exhausts_heap`, `join_of_wide_rows_ends_workers`, `wide_rows_of_input_view_exhaust_heap`, `window_of_wide_rows_exhausts_heap` | Pass |
| `guards/overloaded_dependent_commits_nothing`, and the test of HANG-300 | Fail as expected |
| The other tests of `test_input_credits.py` and `test_credit_isolation.py` | Pass |
| JUnit: the worker, the protocol, `dataflow.state`, `dataflow.task`, all of `testkit.simulation`, and the tests of scans, host caches, view reads, stored schemas and module dependencies | Pass |
| `termflow-bench` with 30 views of parallelism 2 | 60 answers, none wrong. The cluster got 0.84 cores, so its times mean nothing |

`ResponseAdmissionTest`, `ViewInputMemoryTest` and `FetchMemoryTest` are deleted with their classes. The tests of the pool, the channels and the fetches replace them.

## Unfinished or untested

- **Speed.** The present code has no valid benchmark, and the p99 of 3.5 s above is still unexplained. Compare the full load, a catch-up and dependent views
  with the code before credits. The suspects are the round trip of a `ChannelDemand` in each epoch, and the repeated parts of input views.
- The other scripts, the fault tests on real processes and `model/check credits` did not run. The model is unchanged since it last passed.
- No test fails without the credit of pages for a certain reason. With 40 dependents on rows of 8 MB and a rescale, the code without it exceeded a timeout of 90 s
  on a busier machine, and ended no worker. With it, that test took 75 s; it now has 6 dependents.
- The new end-to-end tests have not been repeated, and no independent tester has tried the overdrafts by relation and row, or the credit of pages and checkpoints.
- A frozen holder keeps the credit of the checkpoints that wait for it. The effect on other views with large values was not measured.
- HANG-300, HANG-14 and HANG-15 are open.
