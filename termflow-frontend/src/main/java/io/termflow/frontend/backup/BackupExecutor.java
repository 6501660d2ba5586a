package io.termflow.frontend.backup;

import static java.util.Objects.requireNonNull;

import io.termflow.client.read.EpochClient;
import io.termflow.connector.kafka.KafkaError;
import io.termflow.connector.kafka.TopicIdentity;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.backup.BackupFormat.MessageType;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.RowRetainer;
import io.termflow.frontend.session.ClientChannel;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.protocol.message.BackupMessage;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewSnapshot;
import io.termflow.protocol.model.ViewState;
import io.termflow.sql.binder.ViewDefinition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Streams as COPY data the catalog, the rows of all tables at one instant, and the checkpoint of an
 * earlier epoch of each view.
 */
final class BackupExecutor {
  private static final int MAX_SNAPSHOT_ATTEMPTS = 20;
  private static final int PRODUCERS_PER_RECORD = 1000;

  /**
   * {@code ranges} and {@code producers} were read at one instant, while {@code catalog} was
   * current. {@code lease} has been renewed since before that instant.
   */
  private record Snapshot(
      CatalogVersion catalog,
      List<PartitionRange> ranges,
      List<ProducerPosition> producers,
      List<ViewEpoch> views,
      List<ViewSnapshot> viewSnapshots,
      List<BackupRecord.SavedSource> sources,
      LeaseRenewer lease) {}

  private final Execution execution;
  private final ClusterGateway cluster;
  private final ClientChannel client;
  private final boolean skipsKafkaRows;
  private final boolean omitsInvalidViews;
  private final Snapshot snapshot;
  private final boolean allowsRemovedRows;
  private final SavedOffsets offsets = new SavedOffsets();
  private final RowExport rows;
  private final NeededOffsets neededOffsets;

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
    this.allowsRemovedRows = allowsRemovedRows;
    rows = new RowExport(execution, offsets, this::sendRecord);
    neededOffsets = new NeededOffsets(execution, rows, snapshot.catalog(), snapshot.ranges());
  }

  /** Returns the number of saved rows. */
  long streamBackup() {
    try (var lease = snapshot.lease();
        RowRetainer retainer =
            cluster.retainRows(
                snapshot.ranges().stream()
                    .filter(range -> !getTable(range.relationId()).primaryKey().isEmpty())
                    .filter(range -> !containsErrors(range))
                    .toList())) {
      return streamRecords(retainer, lease);
    }
  }

  private long streamRecords(RowRetainer retainer, LeaseRenewer lease) {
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
        .forEach(table -> warnings.add(BackupRecord.SavedWarning.forSkippedTable(table).message()));
    List<ViewSnapshot> viewSnapshots = selectSnapshots(views);
    Set<Long> committedIds =
        snapshot.viewSnapshots().stream()
            .filter(view -> view.committed() != null)
            .map(ViewSnapshot::viewId)
            .collect(Collectors.toSet());
    Set<Long> rebuiltIds =
        viewSnapshots.stream()
            .filter(view -> view.committed() == null && committedIds.contains(view.viewId()))
            .map(ViewSnapshot::viewId)
            .collect(Collectors.toSet());
    var removedRows =
        new RemovedRowsCheck(
            snapshot.catalog(),
            snapshot.views().stream()
                .filter(view -> view.committed() != null && rebuiltIds.contains(view.viewId()))
                .toList(),
            allowsRemovedRows);
    snapshot.ranges().forEach(range -> recordStartOffset(removedRows, range, range.startOffset()));
    removedRows.checkAffectedViews();
    viewSnapshots.stream()
        .filter(view -> !rebuiltIds.contains(view.viewId()))
        .forEach(neededOffsets::addView);
    warnings.addAll(neededOffsets.getWarnings());

    client.beginCopyOut(true, 0);
    snapshot.sources().forEach(this::sendRecord);
    for (Relation.Table table : tables) {
      sendRecord(new BackupRecord.SavedTable(isSkipped(table) ? addTopicId(table) : table));
    }
    AccessCatalog access = snapshot.catalog().getAccess();
    access.listRoles().forEach(role -> sendRecord(new BackupRecord.SavedRole(role)));
    access
        .listOtherEntries()
        .forEach(entry -> sendRecord(new BackupRecord.SavedAccessEntry(entry)));
    views.forEach(this::sendView);
    for (ViewSnapshot view : viewSnapshots) {
      offsets.addSnapshot(view);
      sendRecord(new BackupRecord.SavedViewSnapshot(view));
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
      rowCount += sendTable(table, lease, removedRows);
    }
    snapshot.producers().stream()
        .filter(
            position ->
                !position.producer().equals(KafkaError.RESTORE_PRODUCER)
                    || getTable(position.tableId()).kafka() == null)
        .filter(position -> !isSkipped(getTable(position.tableId())))
        .filter(position -> getTable(position.tableId()).source() == null)
        .gather(Gatherers.windowFixed(PRODUCERS_PER_RECORD))
        .forEach(producers -> sendRecord(new BackupRecord.SavedProducers(producers)));
    long stateBytes = sendCheckpoints(viewSnapshots);
    for (ChangeLog log : snapshot.catalog().getChangeLogs()) {
      Relation.View view = snapshot.catalog().getViewOf(log);
      if (views.contains(view)) {
        sendRecord(new BackupRecord.SavedChangeLog(view.id(), log.sink(), log.retentionMillis()));
      }
    }
    for (ViewEpoch epoch : snapshot.views()) {
      String name = snapshot.catalog().getRelation(epoch.viewId()).name();
      if (epoch.isLost()) {
        warnings.add(
            "the checkpoint of view "
                + name
                + " was lost, so a restore must rebuild it from the saved rows");
      } else if (epoch.state() == ViewState.SUSPENDED
          && !name.endsWith(Relation.REPLACEMENT_SUFFIX)) {
        warnings.add("view " + name + " was suspended during the backup");
      }
    }

    sendProgress(
        "Materialized views: "
            + viewSnapshots.size()
            + ", with "
            + stateBytes
            + " bytes of state; roles: "
            + access.listRoles().size());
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

  /**
   * A view on a table whose rows are skipped would count those rows twice, so it has no state. Nor
   * has one with a lost checkpoint, or a dependent of either.
   */
  private List<ViewSnapshot> selectSnapshots(List<Relation> views) {
    Map<Long, ViewSnapshot> snapshots =
        snapshot.viewSnapshots().stream()
            .collect(Collectors.toMap(ViewSnapshot::viewId, view -> view));
    Set<Long> rebuiltIds =
        listTables(snapshot.catalog()).stream()
            .filter(this::isSkipped)
            .map(Relation::id)
            .collect(Collectors.toCollection(HashSet::new));
    List<ViewSnapshot> selected = new ArrayList<>();
    for (Relation relation : views) {
      if (relation instanceof Relation.View view) {
        ViewSnapshot saved = requireNonNull(snapshots.get(view.id()));
        if (saved.isLost() || rebuiltIds.stream().anyMatch(view::hasSource)) {
          rebuiltIds.add(view.id());
          saved = saved.withoutState();
        }
        selected.add(saved);
      }
    }
    return selected;
  }

  /** Returns the size of the chunks. */
  private long sendCheckpoints(List<ViewSnapshot> views) {
    Map<Long, List<CommittedEpoch>> epochsByViewId = new TreeMap<>();
    views.stream()
        .flatMap(view -> view.listEpochs().stream())
        .forEach(
            epoch ->
                epochsByViewId
                    .computeIfAbsent(epoch.viewId(), _ -> new ArrayList<>())
                    .add(epoch.epoch()));
    var chunks = new ChunkExport(execution, this::sendRecord);
    long byteCount = 0;
    for (Map.Entry<Long, List<CommittedEpoch>> view : epochsByViewId.entrySet()) {
      byteCount +=
          chunks.sendChunks(snapshot.catalog().getRelation(view.getKey()), view.getValue());
    }
    return byteCount;
  }

  private void sendView(Relation relation) {
    if (relation instanceof Relation.View planned) {
      sendRecord(new BackupRecord.SavedPlannedView(planned));
      return;
    }
    ViewDefinition view = ViewDefinition.fromView(relation);
    sendRecord(
        new BackupRecord.SavedView(
            view.name(),
            view.columns(),
            view.query(),
            view.timeZone(),
            /* isMaterialized= */ false,
            relation.id(),
            view.inputBindings(),
            List.of(),
            /* skipsFailingRows= */ false,
            0,
            relation.comment(),
            /* hasDependencyIds= */ true,
            view.dependencyIds(),
            view.hasStrictInput(),
            /* hasUncertainZone= */ false,
            0,
            relation.access()));
  }

  private Snapshot takeSnapshot() {
    for (int attempt = 0; attempt < MAX_SNAPSHOT_ATTEMPTS; attempt++) {
      CatalogVersion catalog =
          execution.session.services.catalogCache().getCurrent(execution.cancellation);
      long backupId = ThreadLocalRandom.current().nextLong();
      // The log's snapshot is the later one, so it contains the input of each of these epochs.
      BackupMessage.ViewSnapshots views =
          cluster.callCoordinator(new BackupMessage.BeginBackup(backupId), execution.cancellation);
      if (views.catalogVersion() != catalog.getVersion()) {
        continue;
      }
      var lease =
          new LeaseRenewer(
              cluster,
              BackupMessage.BackupLease.fromViews(
                  backupId, views.views(), view -> NeededOffsets.listReaderOffsets(catalog, view)));
      Snapshot taken = null;
      try {
        taken = tryTakeLogSnapshot(catalog, views, lease);
      } finally {
        if (taken == null) {
          lease.close();
        }
      }
      if (taken != null) {
        return taken;
      }
    }
    throw new TermflowException(
        SqlState.SERIALIZATION_FAILURE,
        "the catalog changed during each of "
            + MAX_SNAPSHOT_ATTEMPTS
            + " attempts to start the backup; repeat it");
  }

  /** Returns null if the catalog has changed meanwhile. */
  private @Nullable Snapshot tryTakeLogSnapshot(
      CatalogVersion catalog, BackupMessage.ViewSnapshots views, LeaseRenewer lease) {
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
    SourceMessage.SourceStatuses sources = cluster.getSources(execution.cancellation);
    Epochs epochs =
        cluster.getEpochs(
            listRelations(catalog, Relation.View.class).stream().map(Relation.View::id).toList(),
            execution.cancellation);
    if (epochs.catalogVersion() != catalog.getVersion()) {
      return null;
    }
    return new Snapshot(
        catalog,
        // The log can have a part of a source's next transaction.
        Stream.concat(
                positions.ranges().stream()
                    .filter(
                        range ->
                            ((Relation.Table) catalog.getRelation(range.relationId())).source()
                                == null),
                sources.listRanges(listTables(catalog)).stream())
            .toList(),
        positions.producers(),
        listRelations(catalog, Relation.View.class).stream()
            .map(view -> requireNonNull(EpochClient.findView(epochs, view.id())))
            .toList(),
        views.views(),
        sources.sources().stream()
            .filter(status -> !status.task().isDropped())
            .map(BackupRecord.SavedSource::fromStatus)
            .toList(),
        lease);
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

  /** Returns the number of rows of {@code table}. */
  private long sendTable(Relation.Table table, LeaseRenewer lease, RemovedRowsCheck removedRows) {
    long rowCount = 0;
    for (PartitionRange range : snapshot.ranges()) {
      if (range.relationId() != table.id()) {
        continue;
      }
      sendMessage(MessageType.BEGIN_PARTITION, new byte[0]);
      if (containsErrors(range)) {
        sendPartition(
            KafkaError.createLogTable(table, cluster.getLogGroupCount(table)), range, removedRows);
      } else {
        rowCount +=
            table.primaryKey().isEmpty()
                ? sendPartition(table, range, removedRows)
                : rows.sendChanges(table, range, neededOffsets.getOffset(range));
      }
      lease.releaseRows(table.id(), range.partition());
    }
    sendProgress("Table " + table.name() + ": " + rowCount + " rows");
    return rowCount;
  }

  /**
   * Starts again at the new oldest row if retention overtakes the read, so the rows have no gap.
   */
  private long sendPartition(
      Relation.Table table, PartitionRange range, RemovedRowsCheck removedRows) {
    long neededOffset = neededOffsets.getOffset(range);
    long startOffset = Math.min(range.startOffset(), neededOffset);
    while (true) {
      try {
        return rows.sendRows(
            table,
            new PartitionRange(table.id(), range.partition(), startOffset, range.endOffset()),
            containsErrors(range));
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
        if (startOffset > neededOffset) {
          throw NeededOffsets.createRemovedError(table, failure);
        }
        recordStartOffset(removedRows, range, startOffset);
        removedRows.checkAffectedViews();
        sendMessage(MessageType.RESTART_PARTITION, new byte[0]);
      }
    }
  }

  /** Notes that the backup has the partition of {@code range} only from {@code startOffset} on. */
  private void recordStartOffset(
      RemovedRowsCheck removedRows, PartitionRange range, long startOffset) {
    Relation.Table table = getTable(range.relationId());
    if (startOffset > 0
        && table.primaryKey().isEmpty()
        && !isSkipped(table)
        && !containsErrors(range)) {
      removedRows.findAffectedViews(table, range, startOffset);
    }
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
