# An audit of all features in one run

The sinks, the source, subscriptions and definitions each had fault tests of their own. This audit, by someone who wrote none of the engine,
runs them together on one replicated cluster while retention removes the input.

No run showed a lost, repeated, reordered or wrong row. The bound of 2 s in P4 held on `e977bdc3`, and **is not confirmed on `84d87178`**:
those runs shared their cores with the CI, and [two of them exceeded it](#delays-in-runs-6-and-8).

## Method

[`tests/audit`](../tests/audit) starts 3 coordinators, 3 log servers, 2 frontends and 6 workers in three failure domains, one Kafka broker, PostgreSQL and three HTTP servers.
It is not part of `tests/run`. It needs root and a network namespace whose only interface is `lo`.

```sh
export PYTHONPATH=tests:reproductions
python -m audit.record_features --output /tmp/run --seed 1
python -m audit.check_features /tmp/run
python -m audit.check_features /tmp/run --self-test
```

A sink or subscriber cannot ask which input its epoch has, so each view's rows say it: a bit for each write to a stream, or the number of the last transaction of a keyed table.
The checker computes the result for that input from the clients' record, and compares all rows. The self-test plants 15 errors, one at a time, such as a lost write,
a torn source transaction, a repeated Kafka record, an omitted epoch and a read after a revocation. It detected all of them in the histories of runs 2 and 7.

## Promises

Capitals name rules of `check_features.py`. "History" means `reproductions/check_history.py`, which checks 41 views of more kinds.

| Promise | How it was checked | Not checked |
|---|---|---|
| P1: exactly once after any recovery | `READ_EXACT`, `READ_MATCHES_PREFIX`, `EPOCH_HAS_ONE_RESULT`; history; a comparison with PostgreSQL | Spilled or large state |
| P2: no data of an older term | Three resets with withheld messages, which were counted as refused. A leak would break P1 | More than 1,165 refusals in one storm |
| P3: epochs never decrease, and reads succeed | `EPOCH_NEVER_DECREASES` across frontends and subscribers, `INPUT_NEVER_DECREASES`; history for pins and failed reads | |
| P4: other views keep their term, within 2 s | History in run 1; sampled `staleness_ms` and terms in run 3 | Delays on `84d87178` with spare cores; the full load |
| P5: a reset ends | `RESET_ENDS`, `ALL_RECOVERS`, also after overlapping failures | |
| P6: no lost or partial write | `NO_LOST_WRITE`, `READ_EXACT`, `FLUSH_INCLUDES_WRITES`, also with empty and older directories | Power loss: a killed process leaves the page cache |
| P7: no healthy node ends | `NO_NODE_EXITS`, `NO_CLIENT_HANGS`, `ERROR_IS_RETRYABLE` | Shortage of memory or disk |
| Write ids | Every unknown outcome and a tenth of all writes are repeated: `WRITE_ID_HAS_ONE_POSITION`, `READ_EXACT` | An id that is repeated with other rows |
| Retention leaves views exact | Both streams keep 3 s, and were empty at the end. Their views were reset, rescaled and redefined with the same query | A short log disk |
| Kafka input counts each committed record once | `READ_EXACT`, `NO_LOST_WRITE`, with aborted transactions and a killed broker | Other formats than JSON, upserts, Debezium, several brokers |
| A PostgreSQL source is read at one commit | `READ_EXACT` over two tables, also through a view on a view, with `TRUNCATE` and a crashed server. `SOURCE_AT_ONE_COMMIT` for new snapshots, in run 7 only | Schema changes, failover |
| Kafka sink: each epoch once, in order | `KAFKA_EXACT`, `KAFKA_ONCE_IN_ORDER`, `KAFKA_HAS_EVERY_EPOCH`, `KAFKA_BEFORE_IMAGE` | `append`, Avro; that an epoch is one transaction, because the topic is read at the end |
| PostgreSQL sink: always some epoch, never an older one | `POSTGRES_EXACT`, `POSTGRES_NEVER_DECREASES`, on up to 20 reads a second | Stopped sinks and `RESUME` |
| HTTP sink: in order, at least once | `HTTP_EXACT`, `HTTP_IN_ORDER`, `HTTP_HAS_EVERY_EPOCH`, `HTTP_KEY_HAS_ONE_BODY`, with status 503 and lost responses | |
| Subscriptions resume without gap or duplicate | `SUBSCRIPTION_EXACT`, `SUBSCRIPTION_HAS_EVERY_EPOCH`, `FILTER_EXACT`, for `COPY`, server-sent events and `merge_epochs` | An absence of over 120 s, which only `retain_changes` covers |
| An index changes no result | `INDEX_EQUALS_SCAN` for a range and the first rows, while indexes are dropped and created | That the plan used the index; joins |
| A revocation applies on all frontends | `PRIVILEGE_APPLIES`, `REVOKE_ENDS_SUBSCRIPTION` | Memberships, schemas, passwords |
| `freshness` | Sampled `staleness_ms` in run 3; the option is changed under faults in the other runs | The loss of a whole machine; `84d87178` |
| Definitions commit together; replacement; `TRUNCATE` | A block replaces two views and refills a stream: `DEFINITIONS_ATOMIC`, `DEFINITIONS_NEVER_REVERT`. Three sinks follow a view that is rebuilt. Keyed writes include `TRUNCATE` | Early commits |
| A backup has all earlier writes and the views' state | The last two backups of a run are restored into new clusters: `RESTORE_EXACT`, `BACKUP_INCLUDES_WRITES` | S3, repeated backups to one target |

## Runs

Each run had four cores, and its nodes used only the C1 compiler. The load is small: at most about 800 rows/s in the runs of `tests/audit`.

| Run | Commit | Tool and seed | Faults | Outcome |
|---|---|---|---|---|
| 1 | `e977bdc3` | History, 4101 | 14 in 170 s | No violation, including those of the rules on delays |
| 2 | `e977bdc3` | Features, 1 | 4 in 40 s | No violation |
| 3 | `e977bdc3` | Features without schema changes, 4102 | 24 of single nodes in 210 s | No violation; delays below |
| 4 | `e977bdc3` | Features, 4103 | 35 in 400 s, with lost majorities and a kill of all nodes | No violation in 5,904 reads, 21,990 subscribed epochs, 110,300 Kafka records, 5,615 HTTP requests and 7,238 reads of target tables |
| 5 | `84d87178` | Features with rows of 20 KB and sinks that start under faults, 4104 | 24 in 200 s | No violation by the engine in 2,933 reads. One client of the audit ended with a `TypeError` of its own, which the checker reported |
| 6 | `84d87178` | A separate checker of the freight workload against PostgreSQL, 4105; reduced to 9 workers, 100 views and 2,000 events/s | 9, one of each of its kinds | 200 results equal PostgreSQL's, and no other view reset. **P4 failed**: 14.5 s |
| 7 | `84d87178` | Features, 4106 | 10 in 130 s, with lost majorities and a kill of all nodes | No violation in 420 reads and 120 reads during new snapshots |
| 8 | `84d87178` | Run 6 again, with the staleness of each fault | 9 | 120 results equal PostgreSQL's, and no other view reset. **P4 failed**: 46 s |
| 9 | `84d87178` | History with `--retention-changes`, 4107 | 6 in 60 s | No violation but one delay: a write took 5.4 s while the coordinator leader was paused and the cores were 96% busy |
| 10 | `84d87178` | Run 6 with the checker's defaults (300 views) and three replicas, on 24 cores, beside light builds, 611326 | 9 | No violation; 449 results equal PostgreSQL's. Steady p99 4.77 s; other views at most 3.42 s stale, affected ones 8.80 s |

### Delays in run 3

The cores were 83% busy. The figures are the cluster's own `staleness_ms`, sampled a few times a second; no sample exists while a coordinator election blocks the query.

| Failed node | Views without a task there | Views with `freshness = '1 second'` |
|---|---|---|
| Worker | 531 ms | 531 ms |
| Log server | 682 ms | 405 ms |
| Frontend | 564 ms | 408 ms |
| Coordinator | 1,372 ms | 1,372 ms |

No view without a task on the failed node changed its term. Two reads failed, both on a frontend that was killed. `freshness` covers the failure of a worker or its machine, and
[the known issues](../docs/known-issues.md#limits-of-speed) allow 2 s when a coordinator leader freezes.

### Delays in runs 6 and 8

The CI ran on the same cores, with a load average of 60 to 70 on 32. Staleness here counts from a write's scheduled time, so it includes the writer's backlog.

| Run | Steady p99 | Views without a failed member | Views with one |
|---|---|---|---|
| 6 | 0.71 s | 14.5 s | 22.0 s |
| 8 | 8.41 s | 46.0 s | 49.3 s |

Run 6 did not record which fault caused its maximum. Run 8 was overloaded before its first fault. After its two overlapping kills, the other views were up to 27 s stale,
a task took 31 s to restore 4 MiB, and the last reset ended after over 30 s. The 46 s belong to a view that was read 1.7 s into the next fault.
That fits [PROMISE-2](bugs/promise-2-fixes-delay-views-at-full-load.md), whose row in the known issues gave only 3 to 5 s, and now has these figures.
Run 10 had no CI beside its faults and passed, but its steady p99 was already 4.77 s. No run had idle cores, so a cause in the engine is not excluded.
