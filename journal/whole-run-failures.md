# Failures of whole test runs

## `2170dc2d`: 5 of 1,509, in 41 minutes on 24 cores

Steal time was 0 to 2%, and every timing test passed.

| Test | Cause | Fix |
|---|---|---|
| `KafkaInputTest`, `second_release_backup_skips_mirrored_records`, `second_release_start_offset_is_unreported` | The fix of PROMISE-882 also advanced the start of a table that skips errors, which hid its gap, and of one without a saved topic id | `5322b674`, `a63cc494`; the tests are unchanged |
| `ModuleDependencyTest` | `ErrorFilter` closed a cycle of packages | `3610f61c` |
| `test_batch_reads_like_separate_statements[tasks-pipeline]` | A race of the product, [PROMISE-697](promise-697-parallelism-before-placement.md) | The test is unchanged |

## The four failures of `8e6739ca`

They have not been reproduced under contention, so their causes are still open. With the [new isolation](test-scheduling.md#isolating-the-tests-with-limits), the run above measured:

| Test | Result | Limit |
|---|---|---|
| `audit_under_faults` | No violation | |
| `reads_fail_during_long_reset` | 0 of 116 reads failed | 2 s for each; the slowest is not recorded |
| `frequent_epochs_shorten_history` | 34 s in all | 115 s for its writes, and 20 s for the subscription |
| `dimension_update_exhausts_heap` | 100 s in all. In a separate run of 91 s, most stack samples of the worker were in reads and writes of the spill file | 120 s for `CREATE`, and 180 s for the update |

## Seen once outside a whole run

At a load average of 80 to 100 on 8 cores, `RaftSyncTest.candidateAndVoterSyncTheirVotes` failed and `ProtocolFuzzTest` timed out. Neither cause is known.
`test_snapshot_under_load[blocking]`, which runs only on request, stopped at a deletion with an all-zero key; it was not run on `4c728174`.
