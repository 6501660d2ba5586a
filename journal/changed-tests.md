# Tests that earlier changes had weakened

No test may lose an assertion, and no fault test may change its limits, timing, workload or seed. Each entry was judged by someone who had not made the change.

## Restored

| Test | What had changed | Now |
|---|---|---|
| `test_connection_limit.py` | Its joins became stateless scans, because they exhausted the heap | Also runs 48 joins; [CRASH-640](crash-640-joins-on-full-frontend.md) is fixed |
| Twelve tests of open bugs that depend on a race | They ran only on request | They run, and may pass |
| `paused_log_server_follows_older_coordinator`, `late_witness_follows_older_coordinator` | Deleted | Back, with two of three log servers as the witnesses. `test_lost_log.py` pauses a single one |
| `log_server_keeps_term_of_older_copy` | The log server stopped the copy at once | The copy must run for its 9 s |
| `wait_for_stop` | Queried once | Queries twice |
| `test_random_grants.py` | Seed 4 was removed | It is back, and passes |
| `test_indexes.py` | 800 queries and 240 joins | 1,500 and 360 |
| `KeyedTableTest`, `ChangePositionTest` | Lost a truncate's row count; deleted | The count is checked in the offsets. `SourceOrderTest` has the cases |
| Three scripts of Debezium's timestamps | Deleted with their rule | `test_decoding.py` has their distant years |
| `BackupTest` | `--rebuild-from-retained-rows` lost its test | `test_backup.py` has it |
| `CapacityTest` | Its new sizes no longer reached a worker's memory | A second test has small workers |
| `PlanDefectTest` | Lost the case `s::json` | Restored |
| `AuditTest` | A planted wrong result was missed if a subscriber was ahead of the last read | The reads around it follow every recorded epoch, and a control shows that they add no violation |

## As strict as before

| Test | Reason |
|---|---|
| `record_history.py` | Only later epochs promise net changes. A snapshot's equal rows still count in its digest |
| `failed_query_keeps_write_before_view_read` | It requires exactly the flushed row and `40003`, as the guarantees do, and nothing without the `FLUSH` |
| `leftover_log_server_blocks_new_coordinators` | Only its scheduling changed |

## Still weaker, or not reviewed

| Test | State |
|---|---|
| `test_retained_changes_yield_to_tables_on_a_short_disk` | Ignores errors of its updates, and no longer requires `55000` for a removed epoch |
| `test_freshness_of_dependent.py`, `test_signalled_snapshots.py` | Run only on request |
| Scripts of the classes `replicated`, `small`, `shared` and `idle`, and `audit_under_faults` | Run without the optimizing compiler, so their races can differ |
| `second_release_backup_restores_swapped_column`, the `RANGE` frame of `small_differences.sql` | They accept the remainders of LOSS-6 and WRONG-24 |
| `KafkaInputTest`, `MissingRecordsTest`, `debezium_truncate_keeps_untimed_snapshot`, `PlannedMoveTest`, the seed of `CapacityTest`, the exemptions of `AuditTest` | Not reviewed again |

## Changed with a fix

Their authors changed these because the right result differs now. Nobody else has checked them.

| Test | Change |
|---|---|
| `test_other_write_after_a_repeat_is_stored`, four cases of `TransactionTest`, `repeat_discards_next_write`, `test_repeated_query_increments_a_counter_once` | They accepted other writes under a used id, and now require `22023` and unchanged rows |
| `RetainedMemoryTest` | Only the filling table's new batches may fail, not another table's |
| `test_table_stops_alone`, `test_source_stops[timeline]` | A rewrite, an enum and a current standby now continue, with equal rows. The stop is tested with a lagging copy |
| `DiskFormatTest` | A view on views of the first two releases must be refused until it is accepted |
| `SourceHistory` | A connector's restart takes a second instead of a microsecond, in the schema without a key. Seeds and assertions are unchanged |
