# Design journal

Each entry records one decision or review: the problem, the options, the measurements and the failed
attempts. Its figures are those of the code at that time. [docs/](../docs) describes the present.
[bugs/](bugs/README.md) has the entries about bugs.

## Recovery protocol

- [FLUSH and suspended views](flush-and-suspended-views.md)
- [Reads must not starve a view](reads-and-the-worker-thread.md)
- [A resumed subscription delivers every epoch](subscription-resume.md)
- [What seven engines taught us about scoped recovery](prior-art-study.md)
- [The 25 bugs of other engines, and their tests here](prior-art-bugs.md)
- [Tasks, epochs and the worker's thread](task-model.md)
- [Byte credits for a worker's input](byte-credits.md)
- [The coordinator: one loop, one log, one controller per term](coordinator-terms-and-commits.md)
- [Checkpoints as chains of chunks](checkpoint-chains.md)
- [Standbys, rollback and the parts of a recovery](standby-and-rollback.md)
- [Prepared replacements and planned moves](prepared-replacements.md)
- [The parts of a recovery after a kill](recovery-after-a-kill.md)
- [Second failures, slow loads and small first epochs](second-failures-and-slow-loads.md)
- [Checkpoint loss and drains](checkpoint-loss-and-drains.md)
- [View changes come from undo logs and checkpoints](view-changes-from-undo-logs-and-checkpoints.md)
- [Common cuts for views on views](common-cuts.md)

## Failure detection and placement

- [Why `operations` does not keep up on workers that are 60% busy](saturated-workers.md)
- [Failure detection, placement and planned moves](failure-detection-and-placement.md)
- [Freshness: one option for the interval, the standbys, the priority and the timeout](freshness.md)
- [Telling a stopped process from a starved one](process-inspection.md)
- [False suspicions, and what the large checks found](false-suspicions-and-final-checks.md)
- [Connections that detect their own death](connection-liveness.md)
- [Failover by lack of progress](failover-by-progress.md)
- [Losing one machine of a rack](failover-on-a-rack.md)
- [Freshness on a rack](freshness-on-a-rack.md)
- [Narrow or wide placement](narrow-and-wide-placement.md)
- [Automatic parallelism](automatic-parallelism.md)
- [Raising parallelism and moving tasks under load](parallelism-under-load.md)

## Consensus and the coordinator

- [Raft on Ratis, with our own transport and lease](raft-on-ratis.md)
- [Failover of the coordinator leader and the log leader](leader-failover.md)
- [When a restarted member counts as alive](member-readiness.md)
- [One coordinator leader for 1,000 workers and 3,000 views](coordinator-scale.md)
- [Idle views commit without their workers](idle-views.md)
- [Ten thousand views: work that follows change](many-views.md)
- [The fixed cost of epochs and reads](fixed-cost.md)
- [A fixed epoch interval, or one per view](epoch-interval.md)
- [The cluster's time](cluster-time.md)
- [One encoding for messages, plans and stored records](message-encoding.md)

## The log

- [A write id identifies one request](write-id-digests.md)
- [Proofs about removed rows](proofs-about-removed-rows.md)
- [One state machine for a single and a replicated log](log-journal-and-segments.md)
- [Rows beside Raft](rows-beside-raft.md)
- [The write path against its limits](log-write-path.md)
- [The position of a single log server, beside Raft](log-position-beside-raft.md)
- [Moving a named producer between partitions](moving-producers.md)
- [TLS without the optimizing compiler](native-tls.md)
- [The log's fetch path](log-fetch-path.md)
- [The CPU time of `COPY` and of the log's scans](copy-and-scan-cost.md)
- [Removing rows under readers that have only an offset](log-compaction-and-retention.md)
- [The index of a table with a primary key](keyed-table-index.md)
- [Log groups, and the first runs on separate machines](log-groups.md)
- [Distributing the log to the workers](log-fan-out.md)

## SQL and planning

- [Geography, and joins by ranges](geography-and-range-joins.md)
- [Refusals with hints](refusals-with-hints.md)
- [SQL functions](sql-functions.md)
- [TRUNCATE, CREATE TABLE AS and cursors](truncate-table-as-and-cursors.md)
- [The SQL parser and binder](sql-parser-and-binder.md)
- [Our own optimizer instead of Calcite](own-optimizer-instead-of-calcite.md)
- [Matching PostgreSQL's values](matching-postgresql-values.md)
- [Equal values, optimization fences and large batches](equal-values-and-fences.md)
- [Plain views are expanded by the binder](plain-views.md)
- [Expiring rows by group, by pane or by row](expiry-by-group-pane-or-row.md)
- [Plans that move fewer rows between operators](pruning-and-additive-plans.md)
- [Plans that keep only what later input needs](small-state-rules.md)
- [Lookup joins, sealed rows and comparisons with totals](lookup-joins-and-sealed-rows.md)
- [Sliding aggregates stored by time](time-major-panes.md)
- [Prefilters at the source](prefilters-at-the-source.md)

## Operators and state

- [Hash buckets do not copy tables](hash-buckets-copied-tables.md)
- [State tables and deltas by row id](state-tables-and-row-id-deltas.md)
- [State larger than memory](state-larger-than-memory.md)
- [A direct-addressed cache in front of the hash indexes](direct-key-cache.md)
- [Checkpoint compression](checkpoint-compression.md)
- [What reaches the disk](disk-bytes.md)
- [A congested disk](disk-congestion.md)
- [The join applies retractions first](join-applies-retractions-first.md)
- [Window functions recompute slices](window-functions-recompute-slices.md)
- [An ordered index for windows, percentiles and the latest row before](ordered-index.md)
- [Retractable errors](retractable-errors.md)
- [Expressions as shared vector kernels](expression-kernels.md)
- [Generated loops or shared kernels](generated-loops-or-shared-kernels.md)
- [The cost per row of the freight operators](cost-per-row.md)
- [The workers' CPU time, from a profile of whole processes](worker-profile.md)
- [Ids of text values](text-ids.md)
- [Numbered text and decimal doubles as integers](value-encodings.md)
- [The costliest untuned views: text keys, top-N and computed columns](numbered-text-and-keyed-results.md)
- [Merging an epoch, and omitting unread changes](merge-buffers-and-unread-changes.md)
- [The stream side of joins, and operators without keys](stream-side-of-joins.md)
- [Windows in time zones with daylight saving time](windows-and-daylight-saving.md)
- [Numerics in 128 bits, and compact float sums](numeric-and-float-arithmetic.md)
- [Inserted rows and text: Nexmark and storefront](inserted-rows-and-text.md)

## The frontend

- [Stored views keep their input rules](stored-input-rules.md)
- [pgJDBC's type lookup](pgjdbc-type-lookup.md)
- [Schemas and privileges](schemas-and-privileges.md)
- [Staged definitions](staged-definitions.md)
- [Reads of staged views, and early publications](staged-view-reads.md)
- [Subscribers share their epochs, and memory limits the connections](shared-subscriptions.md)
- [Frontend threads and reads](frontend-threads-and-reads.md)
- [Ordered indexes on views](indexes-on-views.md)
- [Reading while the epoch is being confirmed](optimistic-reads.md)
- [Epoch leases and the result cache](epoch-leases-and-result-cache.md)
- [COPY by column, and pipelined INSERTs](copy-and-pipelined-inserts.md)
- [Writes inside transaction blocks](writes-inside-transaction-blocks.md)
- [DDL, UPDATE and DELETE in a driver's transaction](statements-in-driver-transactions.md)
- [Changing definitions on a running cluster](schema-changes.md)
- [Arrays and infinite timestamps](arrays-and-infinity.md)
- [RETURNING from a dry run](returning.md)

## Connectors

- [Kafka positions are producer sequences of the log](kafka-exactly-once.md)
- [A Kafka table stops instead of guessing](kafka-stops.md)
- [Parsing Kafka records](kafka-record-parsing.md)
- [Kafka records as devices send them](kafka-device-input.md)
- [Debezium events are merged by their source positions, in the log](debezium-merge.md)
- [One commit across the tables of a PostgreSQL source](postgres-source.md)
- [Sinks and stored changes](sinks.md)
- [Sinks to PostgreSQL and HTTP](sinks-to-postgresql-and-http.md)
- [What real clients and connectors showed](real-clients-and-connectors.md)

## Operation

- [Kubernetes: probes, changing addresses and a drain on termination](kubernetes.md)
- [Backups with view state](backups-with-view-state.md)
- [Feature versions and the cluster id](feature-versions.md)
- [A port was selected twice](port-selected-twice.md)
- [The local cluster launcher](local-cluster-launcher.md)
- [The cost of 400 JVMs on one machine](worker-jit-and-wake-ups.md)
- [Memory and disk budgets of a worker](worker-memory-and-disk.md)
- [Memory of frontends, log servers and coordinators](memory-of-frontends-and-log-servers.md)
- [Credentials and roles](credentials-and-roles.md)
- [Monitoring is computed on request](monitoring-on-demand.md)
- [Logical backups](logical-backups.md)
- [Growing and shrinking a cluster without a restore](growing-without-a-restore.md)

## Benchmarks

- [Measurements of earlier commits](earlier-measurements.md)
- [Earlier runs on large clusters](earlier-runs-on-large-clusters.md)
- [The reference load on 400 workers has two stable states](overload-on-400-workers.md)
- [Untuned views at the full load, after the checkpoints shrank](untuned-views-at-full-load.md)
- [Where the time goes at the full load](where-the-time-goes.md)
- [How the benchmark generates load and checks answers](benchmark-method.md)
- [The baseline](baseline.md)
- [Cores at the full load](cores-at-full-load.md)
- [What the full load still misses](full-load-results.md)
- [Limits and measured cores at the full load](roofline.md)
- [Workloads that the engine was not tuned for](untuned-workloads.md)
- [Comparing with Flink](flink-comparison.md)

## Tests and reviews

- [Scheduling the tests](test-scheduling.md)
- [Comparing the SQL with PostgreSQL](differential-testing.md)
- [The tests can fail](mutation-checks.md)
- [An independent audit, and the disk faults that it closed](audit.md)
- [An audit of all features in one run](final-audit.md)
- [A review of the recovery code](recovery-review.md)
- [The code against what it relies on](dependency-review.md)
- [Review before the first release](release-review.md)
- [A review of the structure and the docs](maintainer-review.md)
- [A review of the tests that changed since 9ed61b1f](changed-tests.md)
