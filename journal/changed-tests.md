# A review of the tests that changed since 9ed61b1f

A reviewer who wrote none of the changes read every removed line of `reproductions/`, `model/` and the JUnit tests. The rule: no test loses an
assertion, and no fault test changes its limits, timing, workload or seed. If the right result differs or the mechanism is gone, the replacement must be as strict.
Moves and changed signatures are not listed.

## Weaker, and repaired

The product passed each restored check, except that of the connection limit.

| Test | What changed | Repair |
|---|---|---|
| `paused_log_server_follows_older_coordinator`, `late_witness_follows_older_coordinator` | Deleted, because a `DROP` now needs the log. Only the simulator still had late witnesses | Restored with their delays and assertions. The witnesses are two of three log servers. `test_lost_log.py` pauses a single one |
| `log_server_keeps_term_of_older_copy` | The log server saw the `DROP`, so it stopped the copy at once | It misses the `DROP` again, as one of three. The copy must run for its 9 s |
| `test_connection_limit.py` | Its joins became a query without state, because they exhausted the heap | [CRASH-640](bugs/crash-640-joins-on-full-frontend.md) is fixed. The test also runs joins, which the budget must refuse |
| `debezium_microseconds_in_rounded_column`, `debezium_mixed_timestamp_precisions`, `debezium_microseconds_near_1970_read_as_milliseconds` | Deleted, because their definitions now fail with `22023`. `test_decoding.py` had their values but those of 1900, 1950, 1990 and 9999 | Added those |
| `KeyedTableTest` | Lost the row count of a truncate, which a sweep does not report | The truncate's offsets must hold 40,000 retractions |
| `BackupTest` | A view now keeps its removed rows, so `--rebuild-from-retained-rows` lost its only test. Its other changes are as strict | `test_backup.py` has the old assertions, for the case that still needs the option |
| `CapacityTest` | Sizes of 120 instead of 400 MiB test a new limit of 128 MiB, and no longer the worker's memory | A second test has small workers |
| `RandomPlanTest` | Every sorted read had an index | Each also runs without one |
| `ChangePositionTest` | Deleted with its class. `SourceOrderTest` had only its case of WRONG-67 | Added unordered GTIDs and lower LSNs |
| `PlanDefectTest` | Lost the case `s::json`. Five plans are now kept, because SQL permits their differences. The other changed cases are stricter | Restored the case |

## Weaker, and not repaired

| Test | What changed | Verdict |
|---|---|---|
| `ViewInputMemoryTest`, `FetchMemoryTest`, `ResponseAdmissionTest` | Deleted with their classes. `CreditPoolTest` checks the bound, the order and the progress of small rows | They also required that stalled tasks block nobody for good, which timeouts ensured. Credits do not: [HANG-300](bugs/hang-300-credit-of-slow-views.md) is open |
| `record_history.py` | A snapshot may list equal rows apart | Accepted: only later epochs promise net changes, and the digest still counts each row |
| Scripts of the classes `replicated`, `small`, `shared` and `idle` | Their nodes run without the optimizing compiler, and share cores | Their limits are unchanged, but their races can differ. Scripts that measure a delay are not affected |

## As strict or stricter

| Test | What changed |
|---|---|
| Scripts of Debezium, and `MissingRecordsTest` | Exact rows or a stop, where a report was enough |
| `debezium_repeats_key_swap_after_reader_restart`, `debezium_truncate_keeps_untimed_snapshot` | Other events: a repeat includes all later events, as a connector's does, and a source time breaks a tie. The tie itself must stop, in `debezium_snapshot_row_of_truncate_millisecond_survives` |
| Scripts of Kafka's truncations, mirrors and compaction | They require the stop, and exact rows after `RESUME` |
| `KafkaInputTest`, and the tests of malformed records | `on_error = 'skip'` is their former default; `tests/kafka` covers stops. A worker may load zstd, for checkpoints |
| `OlderDiskTest`, `drop_in_block_needs_log_server` | No catalog change is exempt from the log, and an older copy never answers |
| `TransactionTest`, `failed_query_keeps_write_before_view_read` | A failed batch leaves no table and no unflushed row. A flushed row stays with `40003`, which is a stated limit |
| `second_release_backup_restores_swapped_column` | The view must equal its stored text, which is a stated limit |
| `small_differences.sql`, `JdbcClientTest` | The `RANGE` frame and the read-only default moved to `tests/sql/test_values.py` |
| Tests that replace a view with its own query | `rebuild = true` keeps their trigger. `upgraded_view_has_two_prefixes` expects its refusal without `allow_removed_rows`, which now permits that replacement |
| `ParallelismPolicyTest` | Its simulated minute begins with a recovery, because a view that falls behind is now raised after 2 s without one. The former start fails for that reason |
| `PartitionWriterTest`, `WideRowChangesTest`, `ChannelGateTest`, `EpochHistoryTest`, the simulations | The same assertions on new interfaces. New workloads have new seeds |
| Six scripts of the byte credits | Only their line `Expected failure` is gone |

## Lost data and wrong results

Of the 21 ids that `9ed61b1f` listed as open, 17 have a script that must now pass, and WRONG-52 and WRONG-67 have the replacements above.
The scripts of LOSS-6 and WRONG-6 assert their [limits](../docs/known-issues.md#limits-without-a-fix); `tests/backup` and `tests/transactions` test their fixes.
Each row of the known issues has a test that is an expected failure or runs on request.

Not every stated limit is one of information. A write id is forgotten with its dropped table, and an upsert replaces any row of an earlier release.
The first could be fixed by storing more.
