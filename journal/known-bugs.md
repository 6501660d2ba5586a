# Bugs by id

Each file names who found the bug, its cause, its fix and its test. An open one is fixed in part or not at all;
the [known issues](../docs/known-issues.md) say what remains.

## Lost data

| Id | State | Bug |
|---|---|---|
| LOSS-1 | Fixed | [a pipelined INSERT lost the value of an added column](loss-1-pipelined-insert-loses-column.md) |
| LOSS-2 | Fixed | [a failed write stayed in the leader's index](loss-2-failed-update.md) |
| LOSS-3 | Fixed | [the write id of a failed block discarded a later INSERT](loss-3-write-id-of-failed-block.md) |
| LOSS-4 | Fixed | [a repeated block dropped its table again](loss-4-repeated-block-drops-table.md) |
| LOSS-5 | Fixed | [a block's DROP removed a table that had been renamed](loss-5-block-drops-renamed-table.md) |
| LOSS-6 | **Open** | [a view created during ALTER TABLE made backups unrestorable](loss-6-view-bound-during-alter.md) |
| LOSS-7 | Fixed | [large tables could not be backed up or restored](loss-7-backup-size.md) |
| LOSS-8 | Fixed | [a first-release view with a literal left of `->>` made backups unrestorable](loss-8-stored-json-operator.md) |
| LOSS-9 | Fixed | [writes went to another log group at a reused address](loss-9-reused-log-address.md) |
| LOSS-10 | Fixed | [new log servers replaced the live group](loss-10-log-group-without-join.md) |
| LOSS-11 | Fixed | [a corrupt length cut off acknowledged Raft entries](loss-11-corrupt-raft-length.md) |
| LOSS-12 | **Open** | [a member with an older directory voted without its entries](loss-12-older-member-votes.md) |
| LOSS-13 | Fixed | [a restored replica became ALIVE without some rows](loss-13-restored-member-lacks-rows.md) |
| LOSS-14 | **Open** | [a single coordinator or log server accepted an older copy](loss-14-older-copy-of-single-node.md) |
| LOSS-15 | **Open** | [a wrong clock let retention remove new rows](loss-15-wrong-clock.md) |
| LOSS-16 | Fixed | [records were skipped after a broker lost its tail](loss-16-kafka-truncation.md) |
| LOSS-17 | Fixed | [another topic of the same name went unreported](loss-17-kafka-topic-id.md) |
| LOSS-18 | Fixed | [lost copies of a subscriber's history were not replaced](loss-18-history-repair.md) |
| LOSS-19 | Fixed | [a short disk removed the input of a view that only waited](loss-19-waiting-view.md) |
| LOSS-20 | Fixed | [damage to the last journal frame was taken for a torn write](loss-20-last-journal-frame.md) |
| LOSS-21 | Fixed | [checkpoints stayed on too few copies, and a corrupt record hid later chunks](loss-21-chunk-repair.md) |
| LOSS-22 | Fixed | [compaction removed records without a report](loss-22-compacted-topics.md) |
| LOSS-22 | Fixed | [COPY dropped a last CSV row `\.`](loss-22-csv-end-marker.md) |
| LOSS-22 | Fixed | [a Debezium key change lost its row](loss-22-debezium-key-change.md) |
| LOSS-23, LOSS-27, WRONG-25 | Fixed | [Debezium's filler values were taken for data](loss-23-debezium-placeholders.md) |
| LOSS-24 | Fixed | [a write was acknowledged after its table was archived and dropped](loss-24-commit-to-dropped-table.md) |
| LOSS-25 | Fixed | [a drain counted a replaced disk as a copy](loss-25-drain-counts-replaced-disk.md) |
| LOSS-26 | Fixed | [a table named like a system table made backups unrestorable](loss-26-hidden-system-table.md) |
| LOSS-28 | Fixed | [a write that followed a repeat in one query was discarded](loss-28-write-after-repeat.md) |
| LOSS-29 | Fixed | [a repaired segment stayed unreadable](loss-29-repaired-segment.md) |
| LOSS-30 | Fixed | [a backup omitted correct window views of an earlier release](loss-30-backup-omits-window-view.md) |
| LOSS-31 | Fixed | [a Debezium truncate removed later changes without a report](loss-31-debezium-truncate-order.md) |
| LOSS-32 | Fixed | [`now()` advanced within a query or pipeline](loss-32-time-and-settings-of-a-batch.md) |
| LOSS-33 | Fixed | [rows with late stamps expired early under the next log leader](loss-33-late-stamps-after-leader-change.md) |
| LOSS-34 | Fixed | [a reader applied Debezium key changes out of order](loss-34-key-changes-out-of-order.md) |
| LOSS-35 | Fixed | [a drain left all copies of a pinned epoch on one host](loss-35-handover-to-one-host.md) |
| LOSS-36 | Fixed | [the removal of a log group lost updates of keyed tables](loss-36-log-group-removal.md) |
| LOSS-37 | Fixed | [compaction left an outdated large value without a report](loss-37-compacted-large-value.md) |
| LOSS-38 | Fixed | [Avro records were skipped while the schema registry lagged](loss-38-lagging-schema-registry.md) |
| LOSS-39 | Fixed | [MySQL changes were skipped after a truncate and a failover](loss-39-mysql-failover-after-truncate.md) |
| LOSS-40 | Fixed | [another Kafka table made a Debezium table lose rows](loss-40-fetch-size-restarts-reader.md) |
| LOSS-41 | Fixed | [changes from a replica's binlog were skipped after a truncate](loss-41-replica-binlog-after-truncate.md) |
| LOSS-42 | Fixed | [a Debezium update from or to a NULL key lost or kept a row](loss-42-debezium-null-key.md) |
| LOSS-43 | Fixed | [ended Debezium sessions kept their memory, and later transactions lost rows](loss-43-shared-key-reservation.md) |
| LOSS-44 | Fixed | [a Debezium key change lost its row if the key had a timestamp](loss-44-timestamp-in-key-change.md) |
| LOSS-45 | Fixed | [changes after a truncate were skipped if the source restarted its GTIDs](loss-45-gtid-reset.md) |
| LOSS-46 | Fixed | [a key change lost its row if a temporal key field filled a bigint column](loss-46-temporal-key-in-bigint.md) |
| LOSS-47 | Fixed | [a key change lost its row if its header had a decimal in base64](loss-47-decimal-in-key-change.md) |
| LOSS-48 | Fixed | [a new snapshot within a minute of a truncate is skipped](loss-48-snapshot-after-truncate.md) |
| LOSS-49 | Fixed | [a key change lost its row if a key column was named schema](loss-49-key-column-named-schema.md) |
| LOSS-50 | Fixed | [a change that was skipped when read again after a truncate had no report](loss-50-order-report-after-rewind.md) |
| LOSS-51 | Fixed | [a truncate was misordered with snapshot events without a source time](loss-51-snapshot-without-source-time.md) |
| LOSS-52 | Fixed | [a Debezium key change lost its row across `ADD COLUMN`](loss-52-key-change-across-add-column.md) |
| LOSS-53 | Fixed | [a snapshot row was skipped after a truncate that the connector had read late](loss-53-snapshot-after-late-truncate.md) |
| LOSS-54 | Fixed | [compacted tombstones were not reported after a failure within a partition's first poll](loss-54-first-poll-misses-compaction-gap.md) |
| LOSS-55 | Fixed | [a key change without headers loses its row at a reader's restart](loss-55-headerless-key-change-across-restart.md) |
| LOSS-60 | Fixed | [a drop can precede the rest of its batch](loss-60-drop-before-fenced-read.md) |
| LOSS-681 | Fixed | [a checkpoint's second copy went to its own worker](loss-681-copy-on-the-wrong-worker.md) |
| LOSS-700 | Fixed | [a retry with a write id dropped or deleted rows](loss-700-retry-repeats-definitions.md) |
| LOSS-701 | Fixed | [a column migration in one query lost concurrent writes](loss-701-migration-loses-writes.md) |
| LOSS-702 | Fixed | [a DELETE committed before the copy of its rows](loss-702-delete-before-copy.md) |
| LOSS-708 | **Open** | [an id without a digest accepts another write as its repeat (open in part)](loss-708-id-without-digest.md) |
| LOSS-730 | Fixed | [a backup with a slow start lacked the input of its views](loss-730-backup-lease-starts-late.md) |
| LOSS-731 | Fixed | [a backup omitted the rows of a partition that was newer than a saved epoch](loss-731-backup-omits-added-partition.md) |
| LOSS-733 | Fixed | [DROP COLUMN ... CASCADE dropped a view that did not use the column](loss-733-alias-list-drops-view.md) |
| LOSS-760 | Fixed | [a source lost rows while its key was rebuilt](loss-760-source-rebuilt-key.md) |
| LOSS-761 | Fixed | [a source missed an unlogged bulk load](loss-761-source-unlogged-load.md) |
| LOSS-762 | Fixed | [a source missed the changes of a detached subpartition](loss-762-source-detached-ancestor.md) |
| LOSS-763 | Fixed | [a source skipped the transactions of a restored server](loss-763-source-restored-server.md) |
| LOSS-790 | Fixed | [an unreachable leader hid a compacted tombstone](loss-790-unreachable-leader-hides-tombstone.md) |
| LOSS-791 | Fixed | [a restored broker's new records were skipped](loss-791-restored-broker-skips-records.md) |
| LOSS-792 | Fixed | [RESUME passed later gaps without a report](loss-792-resume-passes-later-gaps.md) |
| LOSS-793 | Fixed | [an omitted value of Debezium became NULL](loss-793-omitted-value-becomes-null.md) |
| LOSS-794 | Fixed | [a snapshot hid a key conflict](loss-794-snapshot-hides-key-conflict.md) |
| LOSS-801 | Fixed | [an upgrade dropped the rows that a deferred constraint had displaced](loss-801-upgrade-drops-displaced-rows.md) |
| LOSS-802 | Fixed | [an old Avro record was skipped without waiting for its schema](loss-802-old-record-skipped-without-wait.md) |
| LOSS-806 | **Open** | [a position from before 9ed61b1f is trusted if its row has expired](loss-806-old-position-with-expired-row.md) |
| LOSS-820 | Fixed | [a Kafka sink continued after its topic had lost committed records](loss-820-kafka-sink-misses-lost-records.md) |
| LOSS-850 | Fixed | [a new view on views moves a correct input's time ahead](loss-850-dependent-moves-input-time-ahead.md) |
| LOSS-862 | Fixed | [a Kafka table skips records after an unclean election](loss-862-unclean-election-with-longer-log.md) |
| LOSS-880 | **Open** | [the directories of an abandoned log group replace its successor](loss-880-abandoned-log-group.md) |
| LOSS-883 | Fixed | [a restore onto a short log disk loses the input of a restored view](loss-883-restore-on-short-disk.md) |
| LOSS-885 | Fixed | [a member with an abandoned log of the same term diverges silently](loss-885-abandoned-log-of-same-term.md) |
| LOSS-886 | Fixed | [a drain does not move the checkpoints of a running restore](loss-886-drain-during-restore.md) |
| LOSS-887 | Fixed | [a backup of a lost view deletes the last copy of its state](loss-887-backup-of-lost-view.md) |
| LOSS-922 | Fixed | [an administrator's unchanged definition discards the state of another owner's view](loss-922-administrator-repeats-definition.md) |
| LOSS-923 | Fixed | [an unchanged definition with an aliased join discards its state after ADD COLUMN](loss-923-aliased-join-after-add-column.md) |
| LOSS-926 | Fixed | [a table alias in the select list discards a view's state](loss-926-qualified-group-key.md) |
| LOSS-940 | Fixed | [an upgraded source kept the checks of feature version 1](loss-940-source-checks-after-finalization.md) |
| LOSS-960 | Fixed | [a DELETE commits before a copy that passes through a scratch table](loss-960-copy-through-scratch-table.md) |
| LOSS-961 | Fixed | [a DELETE commits without its copy in a new column of another table](loss-961-copy-into-new-column.md) |
| LOSS-962 | Fixed | [a retry repeats the definitions that precede its block](loss-962-definitions-before-begin.md) |
| LOSS-963 | Fixed | [a retry repeats an early write on the table that its original has created again](loss-963-write-to-recreated-table.md) |
| LOSS-969 | **Open** | [a migration loses the update of a batch that shares its fence](loss-969-two-holders-of-a-fence.md) |
| LOSS-980 | **Open** | [an open transaction hides a restored broker's loss](loss-980-open-transaction-hides-truncation.md) |
| LOSS-981 | **Open** | [RESUME at an offset skips the check for a restored broker](loss-981-resume-skips-position-check.md) |
| LOSS-984 | **Open** | [a tombstone that expires in an unread partition is not reported](loss-984-tombstone-in-unread-partition.md) |
| LOSS-989 | **Open** | [an idle partition stays unprotected after finalize-upgrade](loss-989-idle-position-after-upgrade.md) |

## Wrong answers

| Id | State | Bug |
|---|---|---|
| WRONG-1 | Fixed | [identical rows got the rank of an expired row](wrong-1-stale-window-prefix.md) |
| WRONG-2 | Fixed | [after a change of leader, a dependent that waited for its rebuild committed an empty state](wrong-2-rebuild-after-leader-change.md) |
| WRONG-3 | Fixed | [a canceled INSERT ... RETURNING had stored its rows](wrong-3-canceled-returning.md) |
| WRONG-4 | Fixed | [a catalog change reported 57P03 and was applied](wrong-4-unanswered-catalog-change.md) |
| WRONG-5 | Fixed | [a block read one value of its own UPDATE and committed another](wrong-5-block-reads-uncommitted-value.md) |
| WRONG-6 | Fixed | [a batch that failed halfway left rows](wrong-6-implicit-transactions.md) |
| WRONG-7 | Fixed | [a view created or replaced during a rename read another column or table](wrong-7-view-reads-other-column.md) |
| WRONG-8 | Fixed | [CREATE OR REPLACE reverted acknowledged changes](wrong-8-replacement-reverts-changes.md) |
| WRONG-9 | Fixed | [during a replacement, FLUSH returned early and a snapshot went backwards](wrong-9-flush-during-replacement.md) |
| WRONG-10 | Fixed | [after retention, a view on views read two ranges of one table](wrong-10-two-ranges-of-one-table.md) |
| WRONG-11 | Fixed | [skipped rows displaced good rows, or were counted](wrong-11-skipped-rows.md) |
| WRONG-12 | Fixed | [plans that lost or invented rows](wrong-12-unsound-plans.md) |
| WRONG-13 | Fixed | [wrong types and values](wrong-13-types-and-values.md) |
| WRONG-14 | Fixed | [Kafka keys and values were misread](wrong-14-kafka-values.md) |
| WRONG-15 | Fixed | [a Debezium truncate kept its rows, or was visible in part](wrong-15-debezium-truncate.md) |
| WRONG-16 | Fixed | [a subscription resumed on another view that had taken the name](wrong-16-subscription-resumes-on-other-view.md) |
| WRONG-17 | Fixed | [duplicate keys and cursors under savepoints](wrong-17-savepoints.md) |
| WRONG-18 | **Open** | [a defective stored plan kept serving wrong rows](wrong-18-defective-plan-serves-rows.md) |
| WRONG-19, HANG-3 | Fixed | [patterns matched other text than in PostgreSQL, or never returned](wrong-19-regular-expressions.md) |
| WRONG-20 | Fixed | [LIMIT and aggregates sorted the elements of an array](wrong-20-element-order.md) |
| WRONG-21 | Fixed | [row counts near 2^63 wrapped](wrong-21-wrapped-row-counts.md) |
| WRONG-22 | Fixed | [a producer's writes out of order, and one backup instant per group](wrong-22-producer-order.md) |
| WRONG-23 | Fixed | [a lease served a superseded epoch after a hidden pause](wrong-23-leases-trust-clocks.md) |
| WRONG-24 | **Open** | [the last bit of a power, and zones before 1970](wrong-24-last-bits-and-zones.md) |
| WRONG-26 | Fixed | [an applied write reported 53200](wrong-26-applied-write-refused.md) |
| WRONG-27 | Fixed | [a worker's directory from a previous cluster was accepted](wrong-27-directory-of-previous-cluster.md) |
| WRONG-28 | Fixed | [a restore on top of a previous cluster's log duplicated every row](wrong-28-restore-over-old-log.md) |
| WRONG-29 | Fixed | [a JSON member left its column NULL](wrong-29-member-names.md) |
| WRONG-30 | Fixed | [statement_timestamp() did not advance in a block, and two more session errors](wrong-30-statement-timestamp.md) |
| WRONG-31 | Fixed | [a statement that was bound again lost its write id](wrong-31-rebound-statement-loses-write-id.md) |
| WRONG-32 | Fixed | [a retry with a write id was stored twice during a table rotation](wrong-32-write-during-rename.md) |
| WRONG-33 | Fixed | [an upgraded view with a case-insensitive pattern counted deleted rows](wrong-33-changed-case-folding.md) |
| WRONG-34 | Fixed | [a block lost its pin when another relation took the name](wrong-34-pin-of-reused-name.md) |
| WRONG-35 | Fixed | [UNION ALL and windows lost the order of their inputs](wrong-35-order-of-union-inputs.md) |
| WRONG-36 | Fixed | [a subscription resumed in a restored cluster](wrong-36-subscription-after-restore.md) |
| WRONG-37 | Fixed | [a query read a dropped table as empty](wrong-37-dropped-table-reads-as-empty.md) |
| WRONG-38 | Fixed | [a tombstone kept a row whose key is no text](wrong-38-tombstone-with-non-text-key.md) |
| WRONG-39 | Fixed | [a block read the old definition of a replaced plain view](wrong-39-replaced-plain-view-in-block.md) |
| WRONG-40 | Fixed | [a view definition succeeded with an incomplete result](wrong-40-incomplete-view-without-notice.md) |
| WRONG-41 | Fixed | [a repeated Debezium key change copied the value of another row](wrong-41-repeated-key-change.md) |
| WRONG-42 | Fixed | [a plain view read another column of a pinned view](wrong-42-pinned-column-after-rename.md) |
| WRONG-43 | Fixed | [a view created after a restore accepts an epoch of the source cluster](wrong-43-view-created-after-restore.md) |
| WRONG-44 | Fixed | [a regclass constant in a plain view did not follow a rename](wrong-44-regclass-after-rename.md) |
| WRONG-45 | Fixed | [a Debezium update of the table's key kept the old row](wrong-45-debezium-update-of-key.md) |
| WRONG-46 | Fixed | [a tombstone missed its row if the key was a jsonb object](wrong-46-jsonb-tombstone.md) |
| WRONG-47 | Fixed | [a repeated write reported the row count of its whole batch](wrong-47-row-count-of-repeat.md) |
| WRONG-48 | Fixed | [a cursor saw writes that followed its opening](wrong-48-cursor-sees-later-writes.md) |
| WRONG-49 | Fixed | [a query after an UPDATE saw part of a concurrent write](wrong-49-scans-of-changed-table.md) |
| WRONG-50 | Fixed | [the repeat of a block read its inserted rows twice](wrong-50-repeated-block-reads-rows-twice.md) |
| WRONG-51 | Fixed | [an emptied log server brought a previous cluster's rows into a new one](wrong-51-emptied-member-copies-previous-cluster.md) |
| WRONG-52 | Fixed | [a Debezium timestamp(3) beside a timestamp(6) was stored in 1970](wrong-52-mixed-timestamp-precisions.md) |
| WRONG-53 | Fixed | [SET TIME ZONE INTERVAL had the opposite sign](wrong-53-interval-time-zone.md) |
| WRONG-54 | Fixed | [`INSERT ... SELECT` stored values from a discarded run of an earlier `UPDATE`](wrong-54-insert-from-discarded-run.md) |
| WRONG-55 | Fixed | [an open Kafka transaction moved a table's start back](wrong-55-kafka-start-in-open-transaction.md) |
| WRONG-56 | Fixed | [a repeated insert of another MySQL server survived a truncate](wrong-56-repeat-survives-truncate.md) |
| WRONG-57 | Fixed | [a query read the changed rows of one table in place of another's](wrong-57-changed-rows-of-two-tables.md) |
| WRONG-58 | Fixed | [a CSV record from Kafka kept its byte order mark](wrong-58-kafka-byte-order-mark.md) |
| WRONG-60 | Fixed | [a large cursor omitted the rows that its block updated later](wrong-60-cursor-omits-updated-rows.md) |
| WRONG-61 | Fixed | [`to_timestamp` misread some offsets, and `ANY` ignored the padding of `char`](wrong-61-offsets-in-timestamp-templates.md) |
| WRONG-62 | Fixed | [a large Avro double changed its last digits in an integer column](wrong-62-avro-integral-doubles.md) |
| WRONG-63 | Fixed | [the repeat of a large block read each of its keys twice](wrong-63-repeated-block-reads-keys-twice.md) |
| WRONG-64 | Fixed | [casts from `"char"` and `oid` back to an integer failed](wrong-64-casts-back-to-integer.md) |
| WRONG-65 | Fixed | [a portal returned a write that followed its Bind](wrong-65-replayed-portal.md) |
| WRONG-66 | Fixed | [a block read older rows after ROLLBACK TO](wrong-66-block-reads-backwards.md) |
| WRONG-67 | Fixed | [a MySQL failover kept a truncated row without a report](wrong-67-failover-keeps-truncated-row.md) |
| WRONG-68 | Fixed | [a constant expression as a key of grouping sets makes equal expressions NULL](wrong-68-constant-expression-in-rollup.md) |
| WRONG-69 | Fixed | [running nodes did not stop an older copy of the only coordinator with a lower term](wrong-69-older-copy-with-lower-term.md) |
| WRONG-70 | Fixed | [an upgrade made a view wrong if a `ROLLUP` key was a stable function of literals](wrong-70-stable-rollup-key.md) |
| WRONG-71 | Fixed | [`COPY ... ENCODING` maps a few East Asian characters to other code points](wrong-71-copy-encoding-code-points.md) |
| WRONG-72 | Fixed | [a snapshot row survives a truncate of the same millisecond](wrong-72-snapshot-row-of-truncate-millisecond.md) |
| WRONG-90 | Fixed | [an upsert key in two partitions keeps its older row](wrong-90-upsert-key-in-two-partitions.md) |
| WRONG-91 | Fixed | [a Debezium column that no event has is NULL](wrong-91-column-that-no-event-has.md) |
| WRONG-92 | Fixed | [a source column that is dropped and added again keeps its old values](wrong-92-source-column-added-again.md) |
| WRONG-105 | Fixed | [an operand beside a `"char"`, `name` or `oid` keeps its own type](wrong-105-operand-beside-catalog-type.md) |
| WRONG-400 | Fixed | [an index omitted a row after the rollback of its overflow](wrong-400-index-after-rollback.md) |
| WRONG-680 | Fixed | [after a reset, a view on a view committed two prefixes of one table](wrong-680-prefetch-for-second-barrier.md) |
| WRONG-703 | Fixed | [retries stored rows twice, and older ids were accepted](wrong-703-derived-write-ids.md) |
| WRONG-704 | Fixed | [the retry of a pgJDBC batch stored rows twice](wrong-704-jdbc-batch-retry.md) |
| WRONG-705 | Fixed | [four statements reported another outcome than they had](wrong-705-statement-outcomes.md) |
| WRONG-709 | **Open** | [a retry is stored again after its table was renamed, dropped and created again](wrong-709-retry-after-drop.md) |
| WRONG-732 | Fixed | [a replacement that differed was discarded as unchanged](wrong-732-unchanged-replacement-differs.md) |
| WRONG-741 | Fixed | [a regclass was output as its OID](wrong-741-regclass-output.md) |
| WRONG-742 | Fixed | [columns that a release added to system tables changed stored views](wrong-742-columns-added-to-system-tables.md) |
| WRONG-743 | **Open** | [a stored window plan ignores a later change of its zone's rules](wrong-743-zone-rule-changes.md) |
| WRONG-744 | Fixed | [a resumed view lacked flushed writes, without a warning](wrong-744-resumed-view-lacks-flushed-writes.md) |
| WRONG-764 | Fixed | [a view showed half of a migration under a synchronous standby](wrong-764-source-invisible-migration.md) |
| WRONG-765 | Fixed | [a snapshot removed U+FEFF from a table's first value](wrong-765-source-byte-order-mark.md) |
| WRONG-766 | Fixed | [a source kept the text of altered types](wrong-766-source-altered-types.md) |
| WRONG-767 | Fixed | [RESUME switched a source's table to another table](wrong-767-source-renamed-table.md) |
| WRONG-768 | Fixed | [a source stored the values of another column](wrong-768-source-exchanged-column-names.md) |
| WRONG-769 | Fixed | [a view on a failing, stopped or resuming source looked fresh](wrong-769-source-stale-view.md) |
| WRONG-795 | Fixed | [rows kept their values after the source narrowed a type](wrong-795-narrowed-type-keeps-values.md) |
| WRONG-796 | Fixed | [a MySQL snapshot rounded a FLOAT](wrong-796-mysql-snapshot-rounds-float.md) |
| WRONG-798 | Fixed | [with Debezium's defaults, NULLs and truncates were missed](wrong-798-debezium-defaults.md) |
| WRONG-799 | Fixed | [a table that returned from a mirror repeated records](wrong-799-return-to-earlier-topic.md) |
| WRONG-803 | **Open** | [timestamps that do not rise misorder an upsert key in two partitions](wrong-803-timestamps-against-partitions.md) |
| WRONG-804 | **Open** | [a Debezium table shows parts of source transactions](wrong-804-partial-source-transactions.md) |
| WRONG-805 | **Open** | [some changes of a Debezium source leave no trace in the topic](wrong-805-changes-without-a-trace.md) |
| WRONG-821 | **Open** | [a PostgreSQL sink was RUNNING with a table that differed from the view](wrong-821-postgres-table-differs.md) |
| WRONG-822 | Fixed | [a sink's keys were equal in the target, but not for the sink](wrong-822-sink-keys.md) |
| WRONG-823 | Fixed | [different geometries had one Kafka key](wrong-822-sink-keys.md) |
| WRONG-824 | Fixed | [a batch gave a sink other changes than its definition says](wrong-824-sink-definitions.md) |
| WRONG-825 | Fixed | [a sink continued on swapped columns](wrong-824-sink-definitions.md) |
| WRONG-826 | Fixed | [subscribers got the epochs of another query, or other numbers](wrong-826-subscription-epoch-numbers.md) |
| WRONG-827 | Fixed | [subscribers shared each other's epoch numbers](wrong-826-subscription-epoch-numbers.md) |
| WRONG-828 | Fixed | [a browser retried a failing query forever](wrong-826-subscription-epoch-numbers.md) |
| WRONG-829 | Fixed | [a failure event cleared the last event id](wrong-826-subscription-epoch-numbers.md) |
| WRONG-833 | **Open** | [an HTTP sink continued after a start from older directories](wrong-833-http-sink-after-older-copy.md) |
| WRONG-852 | Fixed | [a change of leader understates the staleness of a view with a backlog](wrong-852-leader-change-hides-staleness.md) |
| WRONG-853 | Fixed | [FLUSH misses a suspended view's missing write to an added partition](wrong-853-flush-misses-added-partition.md) |
| WRONG-855 | Fixed | [a reused write id accepts a parameter of another type as a repeat](wrong-855-write-id-ignores-parameter-type.md) |
| WRONG-860 | Fixed | [a former Kafka leader makes a table store records twice](wrong-860-stale-kafka-leader.md) |
| WRONG-942 | Fixed | [a Kafka sink repeated records after a partition had lost an abort marker](wrong-942-kafka-sink-lost-abort-marker.md) |
| WRONG-964 | **Open** | [a retry publishes its renames before it reads the write id](wrong-964-retry-swaps-tables-back.md) |
| WRONG-965 | Fixed | [a retry leaves the scratch table that its original has dropped](wrong-965-retry-leaves-scratch-table.md) |
| WRONG-966 | **Open** | [the retry of a pgJDBC batch with a definition stores rows twice](wrong-966-jdbc-batch-with-other-entries.md) |
| WRONG-970 | **Open** | [overlapping attempts of a migration with a write id leave its column NULL](wrong-970-overlapping-attempts-of-late-write.md) |
| WRONG-972 | **Open** | [a retry reports success for a migration whose drop is missing](wrong-972-retry-skips-deferred-drop.md) |
| WRONG-982 | **Open** | [a deletion with a narrowed type does not stop its table](wrong-982-deletion-hides-narrowed-type.md) |
| WRONG-983 | **Open** | [the first event after an upgrade can narrow a type unnoticed](wrong-983-narrowed-type-after-upgrade.md) |
| WRONG-987 | Fixed | [three MySQL changes of type rewrite values without a stop](wrong-987-mysql-widening-rewrites-values.md) |

## Security

| Id | State | Bug |
|---|---|---|
| SECURITY-1 | Fixed | [every local user could read the data files](security-1-data-directory-modes.md) |
| SECURITY-2 | Fixed | [a dropped role still ran SET, SHOW and BEGIN](security-2-dropped-role-runs-settings.md) |
| SECURITY-3 | Fixed | [a password in the schema registry's URL appeared in errors](security-3-registry-password-in-error.md) |
| SECURITY-706 | Fixed | [a role read a row that its batch's view excludes](security-706-write-before-narrower-view.md) |
| SECURITY-734 | Fixed | [a predicate on now() passed a security barrier](security-734-barrier-and-now.md) |
| SECURITY-735 | Fixed | [the error of a view's own expression quoted a hidden row](security-735-errors-of-expanded-views.md) |
| SECURITY-736 | Fixed | [COMMIT ignored most revocations](security-736-commit-after-revocation.md) |
| SECURITY-737 | Fixed | [a block read a pinned epoch after another frontend's REVOKE](security-737-pinned-read-after-revocation.md) |
| SECURITY-738 | Fixed | [an earlier role took the place of a predefined role](security-738-role-with-predefined-name.md) |
| SECURITY-920 | Fixed | [a query's error quotes a row that a plain view hides](security-920-query-quotes-hidden-row.md) |
| SECURITY-921 | Fixed | [an aggregate's error quotes a row that a plain view hides](security-921-aggregate-quotes-hidden-row.md) |
| SECURITY-924 | Fixed | [COMMIT creates a materialized view after SELECT on its input was revoked](security-924-view-commits-after-revocation.md) |
| SECURITY-925 | Fixed | [an administrator that becomes READONLY keeps a table that it creates meanwhile](security-925-demotion-misses-new-table.md) |

## Crashes

| Id | State | Bug |
|---|---|---|
| CRASH-1 | Fixed | [the reset of a view with many dependents ended healthy workers](crash-1-view-input-memory.md) |
| CRASH-2 | Fixed | [one view with many scans ended all log servers](crash-2-many-scans.md) |
| CRASH-3 | Fixed | [queries of a read-only role ended a log server](crash-3-reads-exhaust-memory.md) |
| CRASH-4 | Fixed | [a deep plan ended a frontend or a coordinator](crash-4-deep-plans.md) |
| CRASH-5 | Fixed | [a log server with little memory could not restart](crash-5-small-log-server.md) |
| CRASH-6 | Fixed | [the plan cache filled a frontend's heap](crash-6-plan-cache.md) |
| CRASH-7 | Fixed | [coordinators grew under load](crash-7-coordinator-growth.md) |
| CRASH-8 | Fixed | [the epochs that were retained for subscribers ended the coordinator](crash-8-subscription-history.md) |
| CRASH-9 | Fixed | [one reader of large rows ended a small log server](crash-9-reads-of-large-rows.md) |
| CRASH-10 | Fixed | [views over wide rows ended healthy workers](crash-10-wide-rows.md) |
| CRASH-11 | Fixed | [slow calls of many views on one large value ended a worker](crash-11-queued-evaluations.md) |
| CRASH-12 | Fixed | [a backlog of many Kafka tables ended the frontend](crash-12-kafka-fetch-buffers.md) |
| CRASH-13 | Fixed | [the stored outcomes of producers end a log server](crash-13-stored-outcomes.md) |
| CRASH-14 | Fixed | [the page directory of a keyed table ends a log server](crash-14-page-directory.md) |
| CRASH-15 | Fixed | [the replaced rows of many Debezium tables exhausted the heap](crash-15-debezium-replaced-rows.md) |
| CRASH-16 | **Open** | [a backlog of large batches in many Kafka tables ends the frontend](crash-16-large-kafka-batches.md) |
| CRASH-17 | Fixed | [wide rows of an input view exhausted the heaps of workers](crash-17-wide-rows-of-input-view.md) |
| CRASH-18 | Fixed | [the segment trees of many window views exhausted a worker's heap](crash-18-segment-trees.md) |
| CRASH-19 | Fixed | [one write of large rows under many views ended a worker](crash-19-unreserved-responses.md) |
| CRASH-20 | **Open** | [rescaling a view with very wide rows ends the workers of its dependents](crash-20-rescaled-view-of-wide-rows.md) |
| CRASH-21 | **Open** | [restarts under 60 views of large rows end another worker](crash-21-restarts-under-large-rows.md) |
| CRASH-22 | Fixed | [reading `termflow.kafka_errors` ended the frontend](crash-22-kafka-errors-exhaust-heap.md) |
| CRASH-23 | Fixed | [decoded Kafka records ended the frontend](crash-23-decoded-kafka-records.md) |
| CRASH-24 | Fixed | [the cached results of expensive calls exhausted a worker's heap](crash-24-cached-call-results.md) |
| CRASH-25 | Fixed | [canceled dry runs ended the frontend](crash-25-canceled-dry-runs.md) |
| CRASH-26 | **Open** | [one large `INSERT` ends small workers with many join views](crash-26-unreserved-channel-data.md) |
| CRASH-27 | **Open** | [a log server of a previous cluster stops the only coordinator of a new one](crash-27-leftover-log-server.md) |
| CRASH-50 | **Open** | [views that split one large text end a small worker](crash-50-expanded-arrays.md) |
| CRASH-640 | Fixed | [joins exhausted the heap of a small frontend that was full of connections](crash-640-joins-on-full-frontend.md) |
| CRASH-682 | **Open** | [a backlog under many views ends workers of 1 GB](crash-682-backlog-of-many-views-ends-worker.md) |
| CRASH-707 | Fixed | [one writer's stored outcomes failed the writes of all tables](crash-707-outcomes-fail-other-tables.md) |
| CRASH-835 | Fixed | [the memory of change logs](crash-835-change-log-memory.md) |
| CRASH-836 | Fixed | [subscribers that resumed from stored changes ended a frontend](crash-835-change-log-memory.md) |
| CRASH-861 | **Open** | [concurrent COPY statements end a frontend](crash-861-concurrent-copies.md) |
| CRASH-868 | **Open** | [concurrent queries on pg_stat_activity end a frontend](crash-868-session-queries.md) |
| CRASH-881 | Fixed | [one directory of an abandoned log group ends both healthy members](crash-881-abandoned-log-member.md) |

## Hangs

| Id | State | Bug |
|---|---|---|
| HANG-1 | Fixed | [a partition at the coordinator leader stopped and reset every view](hang-1-leader-without-workers.md) |
| HANG-2 | Fixed | [one slow expression stalled other views](hang-2-slow-expressions.md) |
| HANG-3 | Fixed | [a case-insensitive pattern hung every worker in turn](hang-3-case-insensitive-pattern.md) |
| HANG-4 | Fixed | [a worker without the log, and leaders without the frontends](hang-4-partial-partitions.md) |
| HANG-5 | **Open** | [full log disks never recovered](hang-5-full-log-disks.md) |
| HANG-6, HANG-17 | Fixed | [the log grew until writes stopped](hang-6-compaction.md) |
| HANG-7 | Fixed | [old versions made a keyed table unreadable](hang-7-unreadable-table.md) |
| HANG-8 | Fixed | [one corrupt bit stopped writes or retention](hang-8-corrupt-replica.md) |
| HANG-9 | Fixed | [a change of members left a group leaderless or stuck](hang-9-membership-changes.md) |
| HANG-10 | Fixed | [`cluster start` and the conversion of a log server after a membership command](hang-10-launcher-and-conversion.md) |
| HANG-11 | **Open** | [errors that PostgreSQL does not raise suspended views](hang-11-needless-errors.md) |
| HANG-12 | Fixed | [a view stayed suspended after its rows were corrected or deleted](hang-12-suspension-outlasts-rows.md) |
| HANG-13 | Fixed | [statement_timeout and cancel ended neither planning nor an expensive expression](hang-13-cancel-planning-and-expressions.md) |
| HANG-14 | **Open** | [a view that could not keep up committed nothing](hang-14-overloaded-view.md) |
| HANG-15 | **Open** | [large rows and large sorted reads](hang-15-large-rows-and-sorted-reads.md) |
| HANG-15 | Fixed | [UPDATE ... RETURNING starved under other writers](hang-15-returning-starves.md) |
| HANG-16 | Fixed | [a backlog of changes to large rows stopped a Kafka reader](hang-16-kafka-write-size.md) |
| HANG-18 | Fixed | [a canceled move kept its partial copy](hang-18-canceled-move.md) |
| HANG-19 | Fixed | [a corrupt spill block that was read at a reset suspended the view](hang-19-corrupt-spill-at-reset.md) |
| HANG-20 | Fixed | [one leftover node kept replicated coordinators leaderless](hang-20-leftover-node.md) |
| HANG-21 | Fixed | [a log server that had not registered led its group, and refused every client](hang-21-unregistered-log-leader.md) |
| HANG-22 | Fixed | [a view stalled on a worker that reached only an isolated log follower](hang-22-isolated-log-follower.md) |
| HANG-23 | Fixed | [a log leader that reached no coordinator failed every write](hang-23-log-leader-without-coordinator.md) |
| HANG-24 | Fixed | [a drain waited forever behind a suspended input](hang-24-drain-behind-suspended-input.md) |
| HANG-25 | Fixed | [with two hosts, a checkpoint holder had no substitute](hang-25-holder-without-substitute.md) |
| HANG-26 | Fixed | [the guards of subqueries caused errors of their own](hang-26-subquery-guards.md) |
| HANG-27 | Fixed | [one log server's hung disk blocked large writes, or reads](hang-27-hung-log-disk.md) |
| HANG-28 | Fixed | [slow views stopped the log reads of a light view](hang-28-slow-views-block-log-reads.md) |
| HANG-29 | Fixed | [the removal of a leading coordinator waits after resignations](hang-29-leader-removal-after-resignations.md) |
| HANG-30 | Fixed | [preempted evaluations exhausted a worker's heap](hang-30-preempted-evaluations.md) |
| HANG-31 | Fixed | [abandoned reads occupied every connection during a rebuild](hang-31-abandoned-reads.md) |
| HANG-32 | Fixed | [costly rows got the row limit of cheap rows](hang-32-row-limit-of-cheap-rows.md) |
| HANG-33 | Fixed | [the chunk handover kept selecting a worker with a full disk](hang-33-handover-to-full-disk.md) |
| HANG-34 | Fixed | [a drain waited for a copy on a full disk](hang-34-drain-waits-for-full-disk.md) |
| HANG-35 | Fixed | [a drain moved nothing while all other workers were quarantined](hang-35-drain-waits-for-quarantine.md) |
| HANG-36 | Fixed | [one dimension update exhausted the heap of a spilled join](hang-36-dimension-update.md) |
| HANG-37 | Fixed | [abandoned FLUSH statements occupied every connection](hang-37-abandoned-flushes.md) |
| HANG-38 | Fixed | [frequent elections of a log leader stopped retention](hang-38-elections-stop-retention.md) |
| HANG-39 | Fixed | [an exception blocked all later batched requests](hang-39-request-batcher.md) |
| HANG-40 | Fixed | [MySQL key changes stalled the Kafka reader](hang-40-mysql-key-changes.md) |
| HANG-41 | Fixed | [large write records left a moved partition sealed](hang-41-large-write-records-block-move.md) |
| HANG-42 | Fixed | [a suspended dependent kept a view unreadable after an upgrade](hang-42-suspended-dependent-blocks-repair.md) |
| HANG-43 | Fixed | [a firewall at a log leader stops all writes](hang-43-log-leader-behind-firewall.md) |
| HANG-44 | **Open** | [slow views block similar input of a fast view](hang-44-input-of-same-table.md) |
| HANG-45 | Fixed | [slow views blocked the input of an unrelated view](hang-45-input-of-unrelated-views.md) |
| HANG-46 | Fixed | [a view on a table and a view stopped committing after large input](hang-46-shared-input-account.md) |
| HANG-47 | Fixed | [a request for the leadership did not reach a log follower](hang-47-leadership-request-is-lost.md) |
| HANG-48 | Fixed | [a script of `UPDATE`, `FLUSH` and `INSERT ... SELECT` took quadratic time](hang-48-quadratic-speculation.md) |
| HANG-49 | Fixed | [a backlog with unknown schema ids waited 15 s per fetch](hang-49-avro-wait-per-fetch.md) |
| HANG-50 | Fixed | [running nodes ignored the only coordinator after an older copy of it reached a higher term](hang-50-log-server-keeps-term-of-older-copy.md) |
| HANG-51 | **Open** | [a silent schema registry delays unrelated Kafka tables](hang-51-fetch-permit-during-decoding.md) |
| HANG-52 | Fixed | [varying unknown schema ids left other partitions one fetch per 15 s](hang-52-varying-unknown-schema-ids.md) |
| HANG-53 | Fixed | [a Kafka table that was restored during `add-log-group` stopped at its next malformed record](hang-53-restore-during-group-move.md) |
| HANG-54 | Fixed | [one view on many views stalled the coordinator leader](hang-54-view-on-many-views.md) |
| HANG-55 | Fixed | [an Avro reader never advanced while one of two registry instances was frozen](hang-55-registry-behind-round-robin.md) |
| HANG-56 | Fixed | [an abandoned replacement caused `40001` until an operator dropped it](hang-56-abandoned-replacement-causes-conflicts.md) |
| HANG-57 | Fixed | [a coordinator's copy from before `add-coordinators` hides the other coordinators](hang-57-copy-from-before-growth.md) |
| HANG-58 | Fixed | [an Avro reader of two schemas never advanced while one of two registry instances was frozen](hang-58-two-schemas-behind-round-robin.md) |
| HANG-59 | Fixed | [an Avro reader of two schemas never advanced while every second registry request failed](hang-59-registry-bad-gateway.md) |
| HANG-400 | Fixed | [a leader whose disk hung during a commit never resigned](hang-400-hung-commit-record.md) |
| HANG-683 | **Open** | [a backlog on one keyed table blocks writes to the others](hang-683-keyed-backlog-blocks-other-tables.md) |
| HANG-685 | **Open** | [a large window partition blocks one worker after another](hang-685-window-partition-blocks-worker.md) |
| HANG-686 | **Open** | [a sliding minimum of a rising value blocks its worker](hang-686-sliding-minimum-blocks-worker.md) |
| HANG-687 | **Open** | [key lookups during a large expiry block a worker](hang-687-key-lookups-during-expiry-block-worker.md) |
| HANG-688 | **Open** | [one geography predicate blocks every worker in turn](hang-688-geography-predicate-blocks-worker.md) |
| HANG-689 | **Open** | [a running sliding minimum cannot be restored](hang-689-sliding-minimum-cannot-be-restored.md) |
| HANG-692 | **Open** | [a lost log group recovers only after intact tables are dropped](hang-692-lost-log-group-needs-drop-of-intact-tables.md) |
| HANG-770 | Fixed | [an update of wide rows kept a source failing](hang-770-source-wide-rows.md) |
| HANG-771 | Fixed | [a source retried permanent errors](hang-771-source-permanent-errors.md) |
| HANG-772 | Fixed | [a row above the frontend's heap kept a source failing](hang-772-source-row-above-heap.md) |
| HANG-773 | Fixed | [a stopped table filled the log disk](hang-773-stopped-source-table-fills-log.md) |
| HANG-774 | Fixed | [FLUSH and reads waited for stopped tables and snapshots](hang-774-flush-on-source-tables.md) |
| HANG-830 | Fixed | [a target's errors and notices blocked sinks](hang-830-sink-errors.md) |
| HANG-831 | Fixed | [a trigger's notices blocked a sink](hang-830-sink-errors.md) |
| HANG-834 | Fixed | [a sink beyond the undo log never caught up with a busy view](hang-834-sink-beyond-the-undo-log.md) |
| HANG-865 | Fixed | [a source never creates its slot beside long transactions](hang-865-slot-creation-timeout.md) |
| HANG-866 | Fixed | [a source's snapshot waits on a dropped connection](hang-866-snapshot-on-dropped-connection.md) |
| HANG-869 | Fixed | [a source's snapshot deadlocks with PostgreSQL's commits](hang-869-snapshot-blocks-synchronous-commits.md) |

## Other promises

| Id | State | Bug |
|---|---|---|
| PROMISE-1 | Fixed | [healthy views lost their term](promise-1-healthy-views-lose-terms.md) |
| PROMISE-2 | **Open** | [other fixes delayed views at full load](promise-2-fixes-delay-views-at-full-load.md) |
| PROMISE-2 | **Open** | [a faulty leader delayed other views by over 2 s](promise-2-leader-faults-delay-views.md) |
| PROMISE-3 | Fixed | [reads failed during a rebuild](promise-3-reads-during-rebuild.md) |
| PROMISE-4 | Fixed | [schema changes broke cached statements, blocks and keyed writers](promise-4-schema-changes-and-writers.md) |
| PROMISE-5 | Fixed | [SQLAlchemy 2.1 could not reflect, and large flushes failed](promise-5-sqlalchemy.md) |
| PROMISE-6 | Fixed | [valid SQL failed with XX000](promise-6-internal-errors.md) |
| PROMISE-7 | Fixed | [a view on a suspended view and its table could not be created after a compaction](promise-7-view-on-suspended-view.md) |
| PROMISE-8 | Fixed | [EXPLAIN missed unbounded state above a view](promise-8-explain-unbounded-views.md) |
| PROMISE-8 | Fixed | [after a replacement, errors named internal epoch numbers](promise-8-internal-epoch-numbers.md) |
| PROMISE-9 | Fixed | [the dashboard gave wrong causes and advice](promise-9-dashboard-causes.md) |
| PROMISE-10 | Fixed | [the documents contradicted each other, and never named P7](promise-10-contradictory-documents.md) |
| PROMISE-11 | Fixed | [the differential test accepted errors that only Termflow raises](promise-11-differential-test.md) |
| PROMISE-11 | Fixed | [fault tests passed although a promise was broken](promise-11-loosened-fault-tests.md) |
| PROMISE-12 | Fixed | [a change of parallelism ended the subscription to a large view](promise-12-subscription-after-rescale.md) |
| PROMISE-13 | Fixed | [a failing row that arrived during CREATE OR REPLACE made the view unreadable](promise-13-failing-row-at-switch.md) |
| PROMISE-14 | Fixed | [a subscriber that needed over 120 s for its snapshot got no further](promise-14-slow-snapshot.md) |
| PROMISE-15 | Fixed | [a large view with text could not be subscribed to while it changed](promise-15-subscription-keeps-canceled-text.md) |
| PROMISE-16 | Fixed | [a drain did not copy the pinned epoch of a replaced view](promise-16-drain-of-replaced-view.md) |
| PROMISE-17 | Fixed | [resumed leaders could not vote for 5 s](promise-17-resumed-leaders.md) |
| PROMISE-18 | Fixed | [COPY TO and INSERT ... SELECT failed with 42P01 during CREATE OR REPLACE](promise-18-replaced-view-reported-as-dropped.md) |
| PROMISE-19 | Fixed | [a script of UPDATEs failed with 53200, although each fit](promise-19-script-exceeds-log-memory.md) |
| PROMISE-20 | Fixed | [an upgrade refused reads of a correct view](promise-20-correct-view-refused.md) |
| PROMISE-21 | Fixed | [a replacement reset `on_error`](promise-21-replacement-resets-error-policy.md) |
| PROMISE-22 | Fixed | [a backup saved the table of an uncommitted block](promise-22-backup-of-uncommitted-table.md) |
| PROMISE-23 | Fixed | [UNION ALL with a huge OFFSET exceeded the statement's memory](promise-23-union-with-offset.md) |
| PROMISE-24 | Fixed | [a replacement failed a block that had pinned the view through a plain view](promise-24-pin-through-plain-view.md) |
| PROMISE-25 | Fixed | [an unrelated definition failed a block's ALTER TABLE](promise-25-unrelated-definition-fails-block.md) |
| PROMISE-26 | Fixed | [a batch of upserts exceeded an unlisted limit](promise-26-upsert-batch-limit.md) |
| PROMISE-27 | **Open** | [a correct windowed view on two ranges of a table is refused after an upgrade](promise-27-windowed-view-on-two-ranges.md) |
| PROMISE-28 | Fixed | [other programs' entries in a shared data directory lost their modes](promise-28-foreign-entry-modes.md) |
| PROMISE-29 | Fixed | [a pipelined BEGIN refused a role that had regained LOGIN](promise-29-restored-role.md) |
| PROMISE-30 | Fixed | [many views with a slow call delayed another view](promise-30-aborted-evaluations.md) |
| PROMISE-31 | Fixed | [a cut between two hosts reset views when the handover was late or refused](promise-31-late-handover-resets-views.md) |
| PROMISE-32 | Fixed | [a pipelined BEGIN admitted a dropped role](promise-32-pipelined-begin.md) |
| PROMISE-33 | Fixed | [DROP CASCADE in a block gave 2BP01](promise-33-block-drop-cascade.md) |
| PROMISE-34 | Fixed | [a full catalog refused a block that shrinks it](promise-34-full-catalog.md) |
| PROMISE-35 | Fixed | [Avro records were skipped for a hyphen in their namespace](promise-35-avro-names.md) |
| PROMISE-36 | Fixed | [a read of a permanently lost view waited for 60 s](promise-36-read-of-lost-view.md) |
| PROMISE-37 | **Open** | [two inputs of one dependent block each other's replacement](promise-37-two-inputs-block-replacement.md) |
| PROMISE-38 | Fixed | [a firewall at the coordinator leader's host resets the views of other hosts](promise-38-firewall-at-leader-host.md) |
| PROMISE-39 | Fixed | [the loss of both leaders sometimes delayed views by 3.5 s](promise-39-loss-of-both-leaders.md) |
| PROMISE-40 | Fixed | [an error named a replacement after its switch](promise-40-error-names-replacement.md) |
| PROMISE-41 | Fixed | [asyncpg's first array parameter aborted a transaction block](promise-41-asyncpg-array-aborts-block.md) |
| PROMISE-42 | Fixed | [pgJDBC could not bind an interval or a date before year 1](promise-42-interval-and-era-parameters.md) |
| PROMISE-43 | Fixed | [a valid write was checked against the catalog from before a skipped `COMMENT`](promise-43-speculation-reads-old-comment.md) |
| PROMISE-44 | Fixed | [a short partition between the coordinators and all workers reset views](promise-44-short-outage-of-all-workers.md) |
| PROMISE-45 | Fixed | [a script with FLUSH ignores a cancel request during its check](promise-45-speculation-ignores-cancel.md) |
| PROMISE-46 | **Open** | [a firewall at both leaders delays views by over 2 s](promise-46-firewall-at-both-leaders.md) |
| PROMISE-47 | **Open** | [a large write waits behind the slow views of another table](promise-47-large-responses-share-a-queue.md) |
| PROMISE-48 | Fixed | [the abandoned replacement of a dropped view prevented the drop of its input](promise-48-orphaned-replacement-blocks-drop.md) |
| PROMISE-49 | Fixed | [a replacement failed on a row that its view skips](promise-49-replacement-ignores-skip-policy.md) |
| PROMISE-50 | Fixed | [views on a table with added partitions reset after an outage](promise-50-added-partitions-reset-views.md) |
| PROMISE-51 | Fixed | [some views of `6d0b823e` could not be bound after the upgrade](promise-51-second-release-views-cannot-be-bound.md) |
| PROMISE-52 | **Open** | [slow views that hold the fetch limit delay the views of another table](promise-52-slow-views-hold-fetch-limit.md) |
| PROMISE-60 | **Open** | [a new view fails only after its batch's writes are stored (open)](promise-60-view-on-pending-writes.md) |
| PROMISE-61 | **Open** | [a flushed row fails an earlier replacement of its batch (open)](promise-61-flushed-row-fails-replacement.md) |
| PROMISE-62 | **Open** | [an early publication reports 40003, and renames what it drops](loss-60-drop-before-fenced-read.md) |
| PROMISE-250 | Fixed | [a view on a view misses a freshness of 1 s on three machines](promise-250-dependent-on-three-machines.md) |
| PROMISE-684 | **Open** | [bulk upserts delay writes to other tables](promise-684-bulk-upserts-delay-other-tables.md) |
| PROMISE-690 | **Open** | [a long sliding window does not spill](promise-690-long-sliding-window-does-not-spill.md) |
| PROMISE-691 | **Open** | [an outage of the quorum and the holders resets a healthy view](promise-691-outage-of-holders-resets-healthy-view.md) |
| PROMISE-693 | **Open** | [generated index names are too long or collide](promise-693-generated-index-name-is-unusable.md) |
| PROMISE-694 | **Open** | [SET SCHEMA duplicates an index name](promise-694-set-schema-duplicates-index-name.md) |
| PROMISE-695 | **Open** | [an identical plain view cannot be repeated](promise-695-repeated-deployment-fails-on-plain-view.md) |
| PROMISE-696 | **Open** | [geometry is not unified with geography](promise-696-geometry-and-geography.md) |
| PROMISE-697 | Fixed | [a batch saw no tasks after it had set a view's parallelism](promise-697-parallelism-before-placement.md) |
| PROMISE-710 | **Open** | [an error after an early commit is 40003 without a fault](promise-710-error-after-early-commit.md) |
| PROMISE-739 | Fixed | [an administrator that became READONLY could still write and drop its tables](promise-739-demoted-administrator.md) |
| PROMISE-740 | Fixed | [a restore kept the schema public that the saved cluster had dropped](promise-740-restore-recreates-public.md) |
| PROMISE-775 | Fixed | [VACUUM FULL and failovers needed an operator](promise-775-source-routine-stops.md) |
| PROMISE-797 | Fixed | [a deletion in a source without a key stopped the table](promise-797-keyless-deletion-stops-table.md) |
| PROMISE-800 | Fixed | [views on a stopped or failing Kafka table looked fresh](promise-800-stopped-kafka-table-looks-fresh.md) |
| PROMISE-832 | Fixed | [a stopped sink hid other producers' records](hang-830-sink-errors.md) |
| PROMISE-837 | **Open** | [blocked sinks held the memory of others](crash-835-change-log-memory.md) |
| PROMISE-838 | **Open** | [a sink loses its backlog on a short log disk (limit)](promise-838-backlog-on-a-short-disk.md) |
| PROMISE-851 | **Open** | [a failed log group stalls a view on views that has no partition in it](promise-851-failed-log-group-stalls-dependent.md) |
| PROMISE-854 | **Open** | [views that wait for a failed log group delay the views of a healthy group](promise-854-stalled-fetches-throttle-other-group.md) |
| PROMISE-863 | Fixed | [a former Kafka group coordinator stopped sinks](promise-863-stale-group-coordinator.md) |
| PROMISE-870 | **Open** | [reconnecting event streams block the health check](promise-870-streams-block-health-check.md) |
| PROMISE-882 | Fixed | [a table from `backup --skip-kafka-rows` stops instead of reading its topic](promise-882-skipped-kafka-rows.md) |
| PROMISE-884 | **Open** | [a move that does not fit stops the writes of its target group](promise-884-oversized-move.md) |
| PROMISE-927 | Fixed | [a view whose time is ahead blocks the replacement of its dependent's other input](promise-927-input-ahead-blocks-replacement.md) |
| PROMISE-928 | Fixed | [the advised replacement of a view whose time is ahead changes nothing](promise-928-view-ahead-counts-as-unchanged.md) |
| PROMISE-941 | Fixed | [a PostgreSQL sink stopped after a change of type that keeps every value](promise-941-sink-stops-at-widened-column.md) |
| PROMISE-967 | Fixed | [a migration that also updates an old column fails halfway beside writers](promise-967-migration-with-two-assignments.md) |
| PROMISE-968 | **Open** | [a migration leaves a concurrent query on two tables applied in part](promise-968-migration-divides-writer.md) |
| PROMISE-971 | **Open** | [identical retries that 4c728174 accepts fail after the upgrade](promise-971-retry-refused-after-upgrade.md) |
| PROMISE-985 | **Open** | [an upsert table stops at correct timestamps after its topic has grown twice](promise-985-key-returns-to-lower-partition.md) |
| PROMISE-986 | Fixed | [a new MySQL snapshot stops a table whose types have not changed](promise-986-unchanged-mysql-type-stops-table.md) |
| PROMISE-988 | Fixed | [a widened column stops its table once the source's positions have restarted](promise-988-widening-after-new-binlog.md) |
