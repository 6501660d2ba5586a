package io.termflow.frontend.backup;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.kafka.KafkaError;
import io.termflow.connector.kafka.KafkaService;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.codec.RecordCodec;
import io.termflow.core.type.DataType;
import io.termflow.formats.CopyStream;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.GatewayContext;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.replacement.InputRanges;
import io.termflow.frontend.replacement.ViewRepair;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.frontend.write.WriteIdScope;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.StoreState;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.protocol.model.SqlRole;
import io.termflow.protocol.model.StateTable;
import io.termflow.protocol.model.ViewSnapshot;
import io.termflow.protocol.model.ViewState;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.binder.ViewDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Loads a backup from COPY data into a cluster without relations, and continues its views from
 * their checkpoints, or rebuilds those that have none. The relations have reserved names until all
 * are complete.
 */
final class RestoreExecutor {
  private static final long WRITE_BYTES = 16 << 20;

  private final Execution execution;
  private final Session session;
  private final ClusterGateway cluster;
  private final boolean omitsInvalidViews;

  /** By id in the source cluster; each has its new id and its saved retention and Kafka source. */
  private final Map<Long, Relation.Table> tables = new LinkedHashMap<>();

  /** The final names of the views, by new id. */
  private final Map<Long, String> viewNames = new LinkedHashMap<>();

  /** By id in the source cluster. */
  private final Map<Long, Relation.View> plannedViews = new HashMap<>();

  private final List<ViewSnapshot> snapshots = new ArrayList<>();
  private final List<BackupRecord.SavedChangeLog> changeLogs = new ArrayList<>();
  private final SavedOffsets offsets = new SavedOffsets();
  private final ChunkImport chunks;

  /** By id in the source cluster. */
  private final Map<Long, Long> newViewIds = new HashMap<>();

  private final RestoredAccess access = new RestoredAccess();
  private final RestoredSources sources;
  private final long statementBytes;
  private final RestoredLog log;
  private long rowCount;

  /** By new table id. */
  private final Map<Long, Long> errorWriteCounts = new HashMap<>();

  RestoreExecutor(Execution execution, boolean omitsInvalidViews) {
    this.omitsInvalidViews = omitsInvalidViews;
    this.execution = execution;
    session = execution.session;
    cluster = execution.cluster;
    sources = new RestoredSources(cluster, execution.cancellation);
    statementBytes = Math.min(WRITE_BYTES, execution.memory.getLimitBytes() / 16);
    log = new RestoredLog(execution, offsets, statementBytes);
    chunks = new ChunkImport(execution);
  }

  /** Returns the number of restored rows. A failure drops the relations that were created. */
  long restoreBackup() {
    session.checkWritable("CALL termflow.restore");
    List<Relation> existing = getCatalog().getRelations();
    List<Relation> visible =
        existing.stream().filter(relation -> !relation.isReplacement()).toList();
    if (!visible.isEmpty()) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot restore into a cluster that has relations: it has "
              + visible.size()
              + ", such as \""
              + visible.getFirst().name()
              + "\"");
    }
    // A restore whose frontend died has left them.
    dropHiddenRelations(existing);
    try {
      applyRecords(new CopyStream(session.client.beginCopyIn(true, 0)));
      sources.storeCommits(tables);
      startViews();
      changeLogs.forEach(this::createChangeLog);
      awaitViews();
      restoreAccess();
      cluster.changeCatalog(
          new CatalogMessage.PublishRestore(List.copyOf(tables.values()), viewNames));
      ViewRepair.startThreadAfterRestore(session.services);
      return rowCount;
    } catch (IOException failure) {
      dropCreatedRelations(failure);
      throw TermflowException.from(failure);
    } catch (RuntimeException | Error failure) {
      dropCreatedRelations(failure);
      throw failure;
    }
  }

  private void applyRecords(InputStream input) throws IOException {
    while (true) {
      execution.cancellation.throwIfCanceled();
      execution.memory.releaseAll();
      execution.memory.reserveBytes(MemoryPool.WRITTEN_ROW_COPY_COUNT * statementBytes);
      BackupRecord record =
          RecordCodec.decode(BackupRecord.class, BackupFormat.readPayload(input, execution.memory));
      if (!(record instanceof BackupRecord.SavedRows
          || record instanceof BackupRecord.SavedDeletions)) {
        log.flushRows();
      }

      switch (record) {
        case BackupRecord.SavedSource saved -> {
          sources.createSource(saved);
          sendWarning(
              "source %1$s is stopped; ALTER SOURCE %1$s RESUME takes new snapshots of its tables"
                  .formatted(saved.source().name()));
        }
        case BackupRecord.SavedTable(Relation.Table table) ->
            createTable(sources.attachSource(table));
        case BackupRecord.SavedRows(long tableId, Batch batch) -> addRows(tableId, batch, false);
        case BackupRecord.SavedDeletions(long tableId, Batch batch) ->
            addRows(tableId, batch, true);
        case BackupRecord.SavedState(long tableId, Batch batch, boolean isDeletion) -> {
          checkRows(StateTable.createDefinition(getTable(tableId)), batch);
          cluster.write(getTable(tableId), new StoreState(batch, isDeletion), null);
        }
        case BackupRecord.SavedKafkaErrors(long tableId, Batch batch) ->
            writeKafkaErrors(tableId, batch);
        case BackupRecord.SavedProducers(List<ProducerPosition> producers) ->
            writeProducers(producers);
        case BackupRecord.SavedView view -> createView(view);
        case BackupRecord.SavedPlannedView(Relation.View view) -> createPlannedView(view);
        case BackupRecord.SavedViewSnapshot(ViewSnapshot snapshot) -> {
          getPlannedView(snapshot.viewId());
          offsets.addSnapshot(snapshot);
          snapshots.add(snapshot);
        }
        case BackupRecord.SavedPartition partition ->
            log.beginPartition(getTable(partition.tableId()), partition);
        case BackupRecord.SavedOffset offset -> log.recordOffset(offset);
        case BackupRecord.SavedChunk chunk -> addChunk(chunk);
        case BackupRecord.SavedChangeLog changeLog -> changeLogs.add(changeLog);
        case BackupRecord.SavedRole(SqlRole role) -> access.addEntry(role);
        case BackupRecord.SavedAccessEntry(AccessEntry entry) -> access.addEntry(entry);
        case BackupRecord.SavedWarning(String message)
            when message.startsWith(BackupRecord.SavedWarning.OMITTED_VIEW_PREFIX) ->
            reportOmittedView(message);
        case BackupRecord.SavedWarning warning -> {
          sendWarning(warning.message());
          tables.replaceAll(
              (_, table) ->
                  warning.equals(BackupRecord.SavedWarning.forSkippedTable(table))
                      ? skipDeletedRecords(table)
                      : table);
        }
        case BackupRecord.EndOfBackup(long expectedRowCount) -> {
          if (rowCount != expectedRowCount) {
            throw BackupFormat.createCorruption(
                "it has " + rowCount + " rows instead of " + expectedRowCount);
          }
          if (input.read() >= 0) {
            throw BackupFormat.createCorruption("data follows its last record");
          }
          return;
        }
      }
    }
  }

  /** Retention and Kafka input start only once the rows, positions and views are complete. */
  private void createTable(Relation.Table backedUp) {
    // Until its connector is attached, a read would fence the log at the rename count, which the
    // connector's error reports lack.
    Relation.Table saved =
        backedUp.kafka() == null
            ? backedUp
            : backedUp.withSchema(backedUp.name(), backedUp.columns(), 0);
    Relation.Table template = saved.withId(0).withRetention(-1).withKafka(null);
    tables.put(
        saved.id(),
        saved.withId(
            cluster.changeCatalog(new CreateRelation(hideRelation(template), 0)).relationId()));
  }

  /** A table without saved rows starts at its topic's oldest record, if that follows its start. */
  private Relation.Table skipDeletedRecords(Relation.Table table) {
    try {
      return table.withKafka(
          KafkaService.advanceStart(
              new GatewayContext(cluster, execution.cancellation), requireNonNull(table.kafka())));
    } catch (TermflowException failure) {
      execution.cancellation.throwIfCanceled();
      sendWarning(
          "table "
              + table.name()
              + " stops if Kafka has deleted its first records, because its topic could not be checked: "
              + failure.getMessage());
      return table;
    }
  }

  private Relation.Table getTable(long savedId) {
    Relation.Table table = tables.get(savedId);
    if (table == null) {
      throw BackupFormat.createCorruption("it has no table with id " + savedId);
    }
    return table;
  }

  private static void checkRows(Relation.Table table, Batch batch) {
    if (batch.weights() != null
        || !batch.columns().stream()
            .map(LongVector.class::isInstance)
            .toList()
            .equals(table.getColumnTypes().stream().map(DataType::isLong).toList())) {
      throw BackupFormat.createCorruption("rows do not match table \"" + table.name() + "\"");
    }
  }

  private void writeKafkaErrors(long tableId, Batch batch) {
    Relation.Table table = getTable(tableId);
    Relation.Table errorTable = KafkaError.createLogTable(table, 1);
    checkRows(errorTable, batch);
    long sequence = errorWriteCounts.merge(table.id(), 1L, Long::sum);
    cluster.write(
        errorTable,
        new InsertRows(List.of(batch), null, "Z"),
        new WriteId(
            KafkaError.RESTORE_PRODUCER,
            sequence,
            new Continuation(sequence - 1, table.partitionCount())));
  }

  private void writeProducers(List<ProducerPosition> producers) {
    execution.cancellation.await(
        CompletableFuture.allOf(
            producers.stream().map(this::writeProducer).toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<?> writeProducer(ProducerPosition saved) {
    Relation.Table table = getTable(saved.tableId());
    var mutation = new RecordWriteId(saved.rowCount(), saved.outcomes());
    if (table.kafka() == null) {
      String producer = WriteIdScope.translateProducer(saved.producer(), this::getNewId);
      return producer == null
          ? CompletableFuture.completedFuture(null)
          : cluster.startWrite(
              table, mutation, new WriteId(producer, saved.sequence()).withDigest(saved.digest()));
    }
    int groupCount = cluster.getLogGroupCount(table);
    return cluster.startWrite(
        KafkaError.createLogTable(table, groupCount),
        mutation,
        new WriteId(
            saved.producer(),
            saved.sequence(),
            new Continuation(
                0,
                KafkaService.getProducerPartition(table, groupCount, saved.producer()),
                saved.position())));
  }

  private void addRows(long tableId, Batch batch, boolean areDeleted) {
    checkRows(getTable(tableId), batch);
    log.addRows(getTable(tableId), batch, areDeleted);
    rowCount += areDeleted ? -batch.rowCount() : batch.rowCount();
  }

  private void createView(BackupRecord.SavedView saved) {
    CatalogVersion catalog = getCatalog();
    Relation view;
    try {
      view = bindView(saved, revealRelations(catalog));
    } catch (TermflowException failure) {
      reportOmittedView(
          "view "
              + saved.name()
              + " was not restored: "
              + failure.getMessage()
              + "; its query is: "
              + saved.query());
      return;
    }
    long id =
        cluster
            .changeCatalog(
                new CreateRelation(hideRelation(view), 0), catalog.listDependencies(view))
            .relationId();
    viewNames.put(id, saved.name());
    newViewIds.put(saved.id(), id);
  }

  private void createPlannedView(Relation.View saved) {
    plannedViews.put(saved.id(), saved);
    if (saved.listDependencyIds().stream().anyMatch(id -> getNewId(id) == 0)) {
      reportOmittedView(
          "view "
              + saved.name()
              + " was not restored: it depends on an omitted view; its query is: "
              + saved.query());
      return;
    }
    CatalogVersion catalog = getCatalog();
    Relation.View view =
        ((Relation.View) saved.mapIds(this::getNewId))
            .withPredecessor(
                Predecessor.createInitial(catalog.getRelations(), ThreadLocalRandom.current()));
    if (ViewDefinition.hasUncertainZone(view)
        && ViewDefinition.markUncertainZone(
                view,
                SessionCatalog.createForRestore(revealRelations(catalog), session.getSettings()))
            != null) {
      warnOfUncertainZone(view.name());
    }
    long id =
        cluster
            .changeCatalog(
                new CatalogMessage.CreateRestoredView((Relation.View) hideRelation(view)),
                catalog.listDependencies(view))
            .relationId();
    viewNames.put(id, saved.name());
    newViewIds.put(saved.id(), id);
  }

  private Relation.View getPlannedView(long savedId) {
    Relation.View view = plannedViews.get(savedId);
    if (view == null) {
      throw BackupFormat.createCorruption("it has no materialized view with id " + savedId);
    }
    return view;
  }

  private void addChunk(BackupRecord.SavedChunk saved) {
    TaskMessage.TaskId writer = saved.writer();
    long viewId = getNewId(getPlannedView(writer.viewId()).id());
    if (viewId != 0) {
      chunks.addChunk(
          new TaskMessage.TaskId(viewId, writer.term(), writer.taskIndex()),
          saved.sequence(),
          saved.chunk());
    }
  }

  /**
   * Views that read each other start in one change, because a running view releases the epochs that
   * no dependent pins. Others start separately, because a change has a limited size.
   */
  private void startViews() {
    chunks.finishImport();
    snapshots.removeIf(view -> getNewId(view.viewId()) == 0);
    // By view id, the newest view of its group. Each view follows its inputs.
    Map<Long, Long> groupIds = new HashMap<>();
    for (ViewSnapshot view : snapshots) {
      for (long inputId : RelationCatalog.listInputIds(getPlannedView(view.viewId()))) {
        if (groupIds.get(inputId) instanceof Long inputGroupId) {
          groupIds.replaceAll(
              (_, groupId) -> groupId.equals(inputGroupId) ? Long.valueOf(view.viewId()) : groupId);
        }
      }
      groupIds.put(view.viewId(), view.viewId());
    }
    for (List<ViewSnapshot> group :
        snapshots.stream()
            .collect(Collectors.groupingBy(view -> requireNonNull(groupIds.get(view.viewId()))))
            .values()) {
      cluster.changeCatalog(
          new CatalogMessage.StartRestoredViews(
              group.stream()
                  .map(view -> view.mapEpochs(this::getNewId, this::translateEpoch))
                  .toList()));
    }
  }

  /** The new ids can be in another order, and a commit requires sorted offsets. */
  private CommittedEpoch translateEpoch(ViewSnapshot.EpochOfView saved) {
    return chunks
        .assignHolders(getNewId(saved.viewId()), saved.epoch())
        .withOffsets(
            saved.epoch().offsets().stream()
                .map(range -> log.translateRange(range, getNewId(range.relationId())))
                .sorted(
                    Comparator.comparingLong(PartitionRange::relationId)
                        .thenComparingInt(PartitionRange::partition))
                .toList());
  }

  private void warnOfUncertainZone(String viewName) {
    sendWarning(
        "reads of view "
            + viewName
            + " fail until you replace it or set allow_defective_plan, because "
            + PlanDefect.OPPOSITE_OFFSET.getDescription());
  }

  /** A target can have epochs from after the backup, so its sink stays stopped. */
  private void createChangeLog(BackupRecord.SavedChangeLog saved) {
    long viewId = getNewId(saved.viewId());
    if (viewId == 0) {
      return;
    }
    if (saved.sink() == null) {
      cluster.changeCatalog(new CatalogMessage.RetainChanges(viewId, saved.retentionMillis()));
    } else {
      cluster.changeCatalog(new CatalogMessage.CreateSink(viewId, saved.sink().markRestored()));
      sendWarning(
          "sink "
              + saved.sink().name()
              + " is stopped; drop it and create it again to deliver a new snapshot");
    }
  }

  private Relation bindView(BackupRecord.SavedView saved, CatalogVersion catalog) {
    List<InputBinding> bindings =
        saved.inputBindings().stream()
            .map(
                binding -> binding.mapColumns(getNewId(binding.relationId()), position -> position))
            .toList();
    SessionCatalog names = SessionCatalog.createForRestore(catalog, session.getSettings());
    Relation view =
        new ViewDefinition(
                saved.name(),
                saved.columns(),
                saved.query(),
                saved.timeZone(),
                saved.isMaterialized(),
                bindings,
                listDependencyIds(saved),
                saved.hasStrictInput(),
                Objects.requireNonNullElse(saved.access(), RelationAccess.INITIAL))
            .createRelation(names)
            .withComments(saved.comment(), saved.columns());
    if (view instanceof Relation.View materialized) {
      view =
          materialized
              .withSchema(view.name(), view.columns(), saved.indexes())
              .withPredecessor(
                  Predecessor.createInitial(catalog.getRelations(), ThreadLocalRandom.current()))
              .withStateLimit(saved.stateLimitBytes())
              .withFreshness(saved.freshnessMillis())
              .withErrorPolicy(saved.skipsFailingRows());
    }
    if (!view.hasColumnKinds(
        saved.columns().stream().map(Relation.ColumnDefinition::type).toList())) {
      throw new TermflowException(
          SqlState.DATATYPE_MISMATCH,
          "the query of view \""
              + saved.name()
              + "\" yields other column types than in the backup");
    }
    // No release that saved a view without its plan has recorded which one had created it.
    if (view instanceof Relation.View planned
        && ViewDefinition.markUncertainZone(planned, names) instanceof Relation.View marked) {
      warnOfUncertainZone(saved.name());
      return marked;
    }
    return view;
  }

  /**
   * Returns the new ids of the relations that the view can read. Older backups do not list them,
   * but a view's id is above those of its inputs. Those of release 1c89524 have no view ids either.
   */
  private List<Long> listDependencyIds(BackupRecord.SavedView saved) {
    if (saved.hasDependencyIds()) {
      return saved.dependencyIds().stream().map(this::getNewId).toList();
    }
    return Stream.concat(
            tables.keySet().stream()
                .filter(id -> saved.id() == 0 || id < saved.id())
                .map(this::getNewId),
            viewNames.keySet().stream())
        .toList();
  }

  /** Returns 0, which no relation has, for a view that was not restored. */
  private long getNewId(long savedId) {
    Relation.Table table = tables.get(savedId);
    return table == null ? newViewIds.getOrDefault(savedId, sources.getNewId(savedId)) : table.id();
  }

  /** A suspended view is kept, as in the source cluster, so that it cannot prevent the restore. */
  private void awaitViews() {
    CatalogVersion catalog = getCatalog();
    List<Long> viewIds =
        viewNames.keySet().stream()
            .filter(id -> catalog.getRelation(id) instanceof Relation.View)
            .toList();
    ViewWaiter.awaitViews(cluster, catalog, viewIds, execution.cancellation);
    Set<Long> completeIds = listCompleteViews();
    var ranges = new InputRanges(session.services, execution.cancellation);
    for (ViewEpoch status : cluster.getEpochs(viewIds, execution.cancellation).views()) {
      ViewEpoch view = ranges.resolveConflict(status, /* isAllowed= */ false);
      if (completeIds.contains(view.viewId())
          && view.state() == ViewState.SUSPENDED
          && (view.isLost() || view.errorState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE)) {
        throw new TermflowException(
            SqlState.SERIALIZATION_FAILURE,
            "nothing was restored, because view "
                + viewNames.get(view.viewId())
                + " has lost its input or state during the restore; repeat it with enough log disk, and without replacing workers: "
                + view.lastError());
      } else if (view.errorState() == SqlState.INPUT_RANGES_DIFFER) {
        sendWarning(
            "view " + viewNames.get(view.viewId()) + " cannot be read: " + view.lastError());
      } else if (view.state() == ViewState.SUSPENDED) {
        sendWarning(
            "view "
                + viewNames.get(view.viewId())
                + " is suspended, and the views that read it wait for it: "
                + view.lastError());
      }
    }
  }

  /** Returns the new ids of the views for which the backup has all that they need to continue. */
  private Set<Long> listCompleteViews() {
    Set<Long> completeIds = new HashSet<>();
    for (ViewSnapshot snapshot : snapshots) {
      Relation.View view = getPlannedView(snapshot.viewId());
      if (!snapshot.isLost()
          && (snapshot.committed() == null || log.hasInput(view, snapshot.committed()))
          && RelationCatalog.listInputIds(view).stream()
              .allMatch(id -> tables.containsKey(id) || completeIds.contains(getNewId(id)))) {
        completeIds.add(getNewId(view.id()));
      }
    }
    return completeIds;
  }

  private void restoreAccess() {
    AccessCatalog target = getCatalog().getAccess();
    cluster.changeCatalog(
        CatalogMessage.AlterAccess.fromDifference(
            target, access.mergeInto(target, this::sendWarning), List.of()));
  }

  private void dropCreatedRelations(Throwable cause) {
    try {
      CatalogVersion catalog = session.services.catalogCache().getCurrent(new Cancellation());
      dropHiddenRelations(
          Stream.concat(
                  tables.values().stream().map(Relation.Table::id), viewNames.keySet().stream())
              .map(catalog::findRelation)
              .filter(Objects::nonNull)
              .filter(Relation::isReplacement)
              .toList());
      sources.dropSources();
    } catch (TermflowException failure) {
      cause.addSuppressed(failure);
    }
  }

  /** Fails if a publication has renamed them meanwhile, because clients can then have used them. */
  private void dropHiddenRelations(List<Relation> relations) {
    if (!relations.isEmpty()) {
      cluster.changeCatalog(
          new DropRelations(relations.stream().map(Relation::id).toList(), true), relations);
    }
  }

  private static Relation hideRelation(Relation relation) {
    return relation.withName(relation.name() + Relation.REPLACEMENT_SUFFIX);
  }

  /** Returns the relations that this restore has created, with their final names. */
  private CatalogVersion revealRelations(CatalogVersion catalog) {
    return catalog.createProvisional(
        Stream.concat(
                tables.values().stream()
                    .map(table -> catalog.getRelation(table.id()).withName(table.name())),
                viewNames.entrySet().stream()
                    .map(view -> catalog.getRelation(view.getKey()).withName(view.getValue())))
            .toList(),
        access.createSourceCatalog(),
        catalog.getChangeLogs());
  }

  private void reportOmittedView(String message) {
    if (!omitsInvalidViews) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "nothing was restored, because a view would be missing; pass --omit-invalid-views to accept that "
              + message);
    }
    sendWarning(message);
  }

  private void sendWarning(String message) {
    session.client.sendWarning(SqlState.WARNING, message);
  }

  private CatalogVersion getCatalog() {
    return session.services.catalogCache().getCurrent(execution.cancellation);
  }
}
