# A review of the structure and the docs

## Method

The review followed one event from `COPY` to a reader, and one failure to the first new commit.
[architecture.md](../docs/internals/architecture.md#where-to-read-the-code) lists the classes on both paths. It
also read the largest files, computed the cycles among package imports, searched for repeated lines
and for names that occur once, and compared the docs with the constants and options in the code. It
was not a search for protocol faults, and changed no per-row loop.

## Files with more than one job

| File | Moved to |
|---|---|
| `Membership` | `GracePeriod`, `LogStatusTracker` |
| `ViewSupervisor` | `FailureHistory` |
| `ChangeRequests` | `ChunkRequests` |
| `TaskManager` | `WarmUpRuns` |
| `ChunkStore` | `ChunkIndex` |
| `Session` | `StatementBinder`, `StatementDispatcher` |
| `Settings` | `SettingDefinitions` |
| `BackupExecutor` | `RemovedRowsCheck` |
| `RestoreExecutor` | `CopyStream` |
| `PhysicalPlanner` | `ScanPlanner`, `FilterPlanner` |
| `Plans` | `Lists`, `TieBreaking` |
| `BindContext` | `StatementParameters`, `ComplexityCounter` |
| `StatementBuilder` | `OptionBuilder` |
| `FunctionResolver` | `ComparisonResolver` |
| `StringFunctions` | `TextOperations` |

`StateTable`, the largest file, stays whole: its methods are per-row loops over the same fields.
`ClusterState` stays the one place that applies changes. `RatisGroup` holds the server's life cycle,
elections and submissions, and is the best candidate for a later split.

## Repeated logic and dead code

A search for six or more repeated lines gave 306 pairs, of which 284 share only their shape, such as
constructors and option declarations. The copies that mattered were single constants, which it cannot
find: the checkpoint's copy count, the pin time, the highest parallelism and the database name. Each
now has one definition. The digit loops of `FloatFormat` and `NumericFormat` remain twice, because they
run per value and have three results.

Only three unused `SqlState` constants were dead. `FusedKernels.isGreaterDouble` and `isUnequalDouble`
look unused, but `FusedLoopGenerator` builds their names.

## Dependencies

The modules were in order. Within them, these imports pointed upwards:

| Package | Imported | Change |
|---|---|---|
| `dataflow.state`, `result`, `operator` | `dataflow.task` | `StateDelta`, `ResultStore`, `RowSlice` and `ExchangeSender` moved |
| `dataflow.expression` | `dataflow.result` | The import was shadowed, and is removed |
| `frontend.kafka`, `read` | The monitoring server's package | `MetricSet` moved to `metrics` |
| Packages of `frontend` and `log` | The root package, which starts the node | The limits moved to `limits` |

Cycles remain, and no test prevents new ones: `expression` with `function` and `operator` with `result`
in `dataflow`; `message`, `model` and `runtime` in `protocol`; `cli` with its subpackages; and `check`
with `client` and `fault` with `report` in `benchmark`.

A record's simple name is its tag on the wire and on disk, so a rename can change a format. The one
renamed message, `WarmUpView`, is never stored.

## Docs that differed from the code

| Page | Said | The code |
|---|---|---|
| Coordinator, guarantees | A view whose checkpoint is lost is suspended | Rebuilds it from the log |
| Commands | Log servers use the parallel collector | ZGC |
| Commands | A worker's young generation has at most 128 MiB | 384 MiB, or 64 MiB with over two workers per core |
| Commands | Every node exits on `OutOfMemoryError` | A worker releases the task |
| Log | A producer's name has up to 256 characters | The frontend accepts 200 |

The schema `termflow` had no reference, and now has [one](../docs/reference/system-tables.md). Two pages each had
examples of all four time windows, and two had the failure timeouts.

## Checks

Each step passed tests of the modules that it changed. After the coordinator and worker changes, 200
simulation seeds passed, and 100 more after the last change. The
[sqllogictest sample](../docs/internals/sql-testing.md#the-sqllogictest-corpus) then gave no wrong answer.
