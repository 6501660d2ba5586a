package io.termflow.frontend.backup;

import static java.util.Objects.requireNonNull;

import io.termflow.client.read.EpochClient;
import io.termflow.connector.kafka.KafkaError;
import io.termflow.connector.kafka.TopicIdentity;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.frontend.backup.BackupFormat.MessageType;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.RowRetainer;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.query.TableSource;
import io.termflow.frontend.session.ClientChannel;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.StateTable;
import io.termflow.protocol.model.ViewState;
import io.termflow.sql.binder.ViewDefinition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Streams the catalog, and the rows of all tables at one instant, as COPY data. */
final class BackupExecutor {
  private static final int MAX_SNAPSHOT_ATTEMPTS = 20;
  private static final int PRODUCERS_PER_RECORD = 1000;
  private static final long MAX_WINDOW_BYTES = 64 << 20;

  /**
   * {@code ranges} and {@code producers} were read at one instant, while {@code catalog} was
   * current.
   */
  private record Snapshot(
      CatalogVersion catalog,
      List<PartitionRange> ranges,
      List<ProducerPosition> producers,
      List<ViewEpoch> views) {}

  private final Execution execution;
  private final ClusterGateway cluster;
  private final ClientChannel client;
  private final boolean skipsKafkaRows;
  private final boolean omitsInvalidViews;
  private final Snapshot snapshot;
  private final RemovedRowsCheck removedRows;

  BackupExecutor(
      Execution execution,
      boolean allowsRemovedRows,
      boolean skipsKafkaRows,
      boolean omitsInvalidViews) {
    this.omitsInvalidViews = omitsInvalidViews;
    this.execution = execution;
    this.skipsKafkaRows = skipsKafkaRows;
    cluster = execution.cluster;
    client = execution.session.client;
    snapshot = takeSnapshot();
    removedRows = new RemovedRowsCheck(snapshot.catalog(), snapshot.views(), allowsRemovedRows);
  }

  /** Returns the number of saved rows. */
  long streamBackup() {
    try (RowRetainer retainer =
        cluster.retainRows(
            snapshot.ranges().stream()
                .filter(range -> !getTable(range.relationId()).primaryKey().isEmpty())
                .filter(range -> !containsErrors(range))
                .toList())) {
      return streamRecords(retainer);
    }
  }

  private long streamRecords(RowRetainer retainer) {
    List<Relation.Table> tables = listTables(snapshot.catalog());
    List<String> warnings = new ArrayList<>();
    List<Relation> views = selectViews(warnings);
    if (!warnings.isEmpty() && !omitsInvalidViews) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "some views could not be restored, so nothing was saved; drop them and create them again, or pass --omit-invalid-views to accept that "
              + String.join("\n", warnings));
    }
    tables.stream()
        .filter(this::isSkipped)
        .forEach(
            table ->
                warnings.add(
                    "the backup omits the rows of the Kafka table "
                        + table.name()
                        + ", so the restored table reads what its topic still retains"));
    snapshot.ranges().forEach(range -> recordStartOffset(range, range.startOffset()));
    removedRows.checkAffectedViews();

    client.beginCopyOut(true, 0);
    for (Relation.Table table : tables) {
      sendRecord(new BackupRecord.SavedTable(isSkipped(table) ? addTopicId(table) : table));
    }
    long rowCount = 0;
    // Tables with a primary key go first, because their replaced rows are kept until they are read.
    for (Relation.Table table :
        tables.stream()
            .filter(table -> !isSkipped(table))
            .sorted(Comparator.comparing(table -> table.primaryKey().isEmpty()))
            .toList()) {
      if (table.primaryKey().isEmpty()) {
        retainer.close();
      }
      long tableRowCount = 0;
      for (PartitionRange range : snapshot.ranges()) {
        if (range.relationId() != table.id()) {
          continue;
        }
        if (containsErrors(range)) {
          sendPartition(KafkaError.createLogTable(table, cluster.getLogGroupCount(table)), range);
        } else {
          tableRowCount +=
              table.primaryKey().isEmpty()
                  ? sendPartition(table, range)
                  : sendChanges(table, range);
        }
      }
      sendProgress("Table " + table.name() + ": " + tableRowCount + " rows");
      rowCount += tableRowCount;
    }
    snapshot.producers().stream()
        .filter(
            position ->
                !position.producer().equals(KafkaError.RESTORE_PRODUCER)
                    || getTable(position.tableId()).kafka() == null)
        .filter(position -> !isSkipped(getTable(position.tableId())))
        .gather(Gatherers.windowFixed(PRODUCERS_PER_RECORD))
        .forEach(producers -> sendRecord(new BackupRecord.SavedProducers(producers)));
    AccessCatalog access = snapshot.catalog().getAccess();
    access.listRoles().forEach(role -> sendRecord(new BackupRecord.SavedRole(role)));
    access
        .listOtherEntries()
        .forEach(entry -> sendRecord(new BackupRecord.SavedAccessEntry(entry)));
    views.forEach(this::sendView);
    for (ChangeLog log : snapshot.catalog().getChangeLogs()) {
      Relation.View view = snapshot.catalog().getViewOf(log);
      if (views.contains(view)) {
        sendRecord(new BackupRecord.SavedChangeLog(view.id(), log.sink(), log.retentionMillis()));
      }
    }
    for (ViewEpoch epoch : snapshot.views()) {
      if (epoch.state() == ViewState.SUSPENDED) {
        warnings.add(
            "view "
                + snapshot.catalog().getRelation(epoch.viewId()).name()
                + " was suspended, and the backup does not contain its last result");
      }
    }

    sendProgress(
        "Materialized views: " + snapshot.views().size() + "; roles: " + access.listRoles().size());
    if (removedRows.hasAffectedViews()) {
      warnings.add(
          removedRows.describeAffectedViews() + "; a restore rebuilds them from the retained rows");
    }
    for (String warning : warnings) {
      sendRecord(new BackupRecord.SavedWarning(warning));
      sendProgress("Warning: " + warning);
    }
    sendRecord(new BackupRecord.EndOfBackup(rowCount));
    client.finishCopyOut();
    return rowCount;
  }

  /**
   * Returns the views that can be restored, and adds a warning for each other one. A view's id is
   * above those of its inputs, so the order of ids is one of dependency.
   */
  private List<Relation> selectViews(List<String> warnings) {
    SessionCatalog names = SessionCatalog.createForStoredViews(snapshot.catalog());
    Set<Long> omittedIds = new HashSet<>();
    List<Relation> selected = new ArrayList<>();
    for (Relation relation :
        snapshot.catalog().getRelations().stream()
            .sorted(Comparator.comparingLong(Relation::id))
            .toList()) {
      if (!(relation instanceof Relation.Table) && !relation.isReplacement()) {
        String bindingError =
            relation.listDependencyIds().stream().anyMatch(omittedIds::contains)
                ? "it depends on an omitted view"
                : ViewDefinition.findBindingError(relation, names);
        if (bindingError == null) {
          selected.add(relation);
        } else {
          omittedIds.add(relation.id());
          warnings.add(
              BackupRecord.SavedWarning.OMITTED_VIEW_PREFIX
                  + relation.name()
                  + ": "
                  + bindingError
                  + "; its query is: "
                  + ViewDefinition.fromView(relation).query());
        }
      }
    }
    return selected;
  }

  private void sendView(Relation relation) {
    ViewDefinition view = ViewDefinition.fromView(relation);
    sendRecord(
        new BackupRecord.SavedView(
            view.name(),
            view.columns(),
            view.query(),
            view.timeZone(),
            view.isMaterialized(),
            relation.id(),
            view.inputBindings(),
            relation instanceof Relation.View indexed ? indexed.indexes() : List.of(),
            relation instanceof Relation.View materialized && materialized.skipsFailingRows(),
            relation instanceof Relation.View limited ? limited.stateLimitBytes() : 0,
            relation.comment(),
            /* hasDependencyIds= */ true,
            view.dependencyIds(),
            view.hasStrictInput(),
            relation instanceof Relation.View planned && ViewDefinition.hasUncertainZone(planned),
            relation instanceof Relation.View scheduled ? scheduled.freshnessMillis() : 0,
            relation.access()));
  }

  private Snapshot takeSnapshot() {
    for (int attempt = 0; attempt < MAX_SNAPSHOT_ATTEMPTS; attempt++) {
      CatalogVersion catalog =
          execution.session.services.catalogCache().getCurrent(execution.cancellation);
      LogPositions positions =
          cluster.takeSnapshot(
              listTables(catalog).stream()
                  .map(
                      table ->
                          table.kafka() == null
                              ? table
                              : KafkaError.createLogTable(table, cluster.getLogGroupCount(table)))
                  .toList(),
              execution.cancellation);
      Epochs epochs =
          cluster.getEpochs(
              listRelations(catalog, Relation.View.class).stream().map(Relation.View::id).toList(),
              execution.cancellation);
      if (epochs.catalogVersion() == catalog.getVersion()) {

        return new Snapshot(
            catalog,
            positions.ranges(),
            positions.producers(),
            listRelations(catalog, Relation.View.class).stream()
                .map(view -> requireNonNull(EpochClient.findView(epochs, view.id())))
                .toList());
      }
    }
    throw new TermflowException(
        SqlState.SERIALIZATION_FAILURE,
        "the catalog changed during each of "
            + MAX_SNAPSHOT_ATTEMPTS
            + " attempts to start the backup; repeat it");
  }

  /** Omits the tables that a transaction block fills before its commit. */
  private static List<Relation.Table> listTables(CatalogVersion catalog) {
    return listRelations(catalog, Relation.Table.class).stream()
        .filter(table -> !table.isReplacement())
        .toList();
  }

  private static <T extends Relation> List<T> listRelations(CatalogVersion catalog, Class<T> type) {
    return catalog.getRelations().stream().filter(type::isInstance).map(type::cast).toList();
  }

  private boolean isSkipped(Relation.Table table) {
    return skipsKafkaRows && table.kafka() != null;
  }

  private Relation.Table addTopicId(Relation.Table table) {
    return TopicIdentity.addTopicId(
        table,
        snapshot.producers().stream()
            .filter(position -> position.tableId() == table.id())
            .map(position -> position.producer())
            .collect(Collectors.toSet()));
  }

  private Relation.Table getTable(long tableId) {
    return (Relation.Table) snapshot.catalog().getRelation(tableId);
  }

  /** Returns whether {@code range} is a partition of a table's Kafka errors. */
  private boolean containsErrors(PartitionRange range) {
    return range.partition() >= getTable(range.relationId()).partitionCount();
  }

  /**
   * Starts again at the new oldest row if retention overtakes the read, so the rows have no gap.
   */
  private long sendPartition(Relation.Table table, PartitionRange range) {
    sendMessage(MessageType.BEGIN_PARTITION, new byte[0]);
    long startOffset = range.startOffset();
    while (true) {
      try {
        return sendRange(
            table,
            new PartitionRange(table.id(), range.partition(), startOffset, range.endOffset()));
      } catch (TermflowException failure) {
        if (failure.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
          throw failure;
        }
        long retainedOffset =
            cluster.getOffsets(List.of(table), execution.cancellation).stream()
                .filter(current -> current.partition() == range.partition())
                .mapToLong(PartitionRange::startOffset)
                .max()
                .orElse(0);
        if (retainedOffset <= startOffset) {
          throw failure;
        }
        startOffset = Math.min(retainedOffset, range.endOffset());
        recordStartOffset(range, startOffset);
        removedRows.checkAffectedViews();
        sendMessage(MessageType.RESTART_PARTITION, new byte[0]);
      }
    }
  }

  /** Notes that the backup has the partition of {@code range} only from {@code startOffset} on. */
  private void recordStartOffset(PartitionRange range, long startOffset) {
    Relation.Table table = getTable(range.relationId());
    if (startOffset == 0
        || !table.primaryKey().isEmpty()
        || isSkipped(table)
        || containsErrors(range)) {
      return;
    }
    removedRows.findAffectedViews(table, range, startOffset);
  }

  /** Returns the number of rows sent. */
  private long sendRange(Relation.Table table, PartitionRange range) {
    BatchSource source =
        TableSource.openLog(cluster, execution.cancellation, execution.memory, table, range);
    long rowCount = 0;
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      // The rows of a stream all have weight 1.
      Batch rows = new Batch(batch.rowCount(), batch.columns(), null);
      sendRecord(
          containsErrors(range)
              ? new BackupRecord.SavedKafkaErrors(table.id(), rows)
              : new BackupRecord.SavedRows(table.id(), rows));
      rowCount += batch.rowCount();
    }
    return rowCount;
  }

  /** Returns the number of rows of {@code table}, which has a primary key. */
  private long sendChanges(Relation.Table table, PartitionRange range) {
    long windowBytes = Math.min(MAX_WINDOW_BYTES, execution.memory.getLimitBytes() / 4);
    execution.memory.reserveBytes(windowBytes);
    var window = new ChangeWindow(table, windowBytes, this::sendRecord);
    BatchSource source =
        TableSource.openLog(cluster, execution.cancellation, execution.memory, table, range);
    long rowCount = 0;
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      window.addChanges(batch);
      rowCount += IntStream.range(0, batch.rowCount()).mapToLong(batch::getWeight).sum();
    }
    window.flushChanges();
    if (table.kafka() != null) {
      sendState(table, range, windowBytes);
    }
    execution.memory.releaseAll();
    return rowCount;
  }

  private void sendState(Relation.Table table, PartitionRange range, long windowBytes) {
    Relation.Table state = StateTable.createDefinition(table);
    var window =
        new ChangeWindow(
            state,
            windowBytes,
            (batch, isDeletion) ->
                sendRecord(new BackupRecord.SavedState(table.id(), batch, isDeletion)));
    BatchSource source =
        TableSource.openState(cluster, execution.cancellation, execution.memory, state, range);
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      window.addChanges(batch);
    }
    window.flushChanges();
  }

  private void sendRecord(BackupRecord record) {
    execution.cancellation.throwIfCanceled();
    sendMessage(MessageType.FRAME, BackupFormat.encodeFrame(record));
  }

  private void sendProgress(String line) {
    sendMessage(MessageType.PROGRESS, line.getBytes(StandardCharsets.UTF_8));
    client.flush();
  }

  private void sendMessage(MessageType type, byte[] body) {
    client.sendCopyData(
        output -> {
          output.writeByte(type.getCode());
          output.writeRaw(body, 0, body.length);
        });
  }
}
