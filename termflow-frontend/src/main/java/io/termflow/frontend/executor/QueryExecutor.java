package io.termflow.frontend.executor;

import static java.util.Objects.requireNonNull;

import io.termflow.client.read.ViewReader;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.index.IndexChoice;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.formats.CopyEncoder;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.query.IndexScan;
import io.termflow.frontend.query.JoinedViewReads;
import io.termflow.frontend.query.QueryRunner;
import io.termflow.frontend.query.TableSource;
import io.termflow.frontend.read.CachedEpoch;
import io.termflow.frontend.read.ResultKey;
import io.termflow.frontend.read.ResultRows;
import io.termflow.frontend.read.TaskSelector;
import io.termflow.frontend.security.ErrorFilter;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.session.PinnedViews;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.session.TransactionBlock;
import io.termflow.frontend.source.SourceReads;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.ResultColumn;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.frontend.system.EpochTable;
import io.termflow.frontend.system.SystemSnapshot;
import io.termflow.frontend.system.SystemTables;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.TransactionLimitException;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.ExternalTable;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceCommit;
import io.termflow.protocol.model.ViewState;
import io.termflow.sql.binder.CopyOptions;
import io.termflow.sql.planner.PreparedQuery;
import io.termflow.sql.planner.QueryPlan;
import io.termflow.sql.planner.ViewReadPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a statement's query over views, tables and system tables. */
final class QueryExecutor {

  private static final long MIN_PINNED_RETRY_MILLIS = 2000;

  /** Outside a transaction, an unavailable epoch is replaced by the latest one after this long. */
  private static final long UNPINNED_RETRY_MILLIS = 500;

  private static final long STATEMENT_RETRY_MILLIS = 60_000;
  private static final long RETRY_DELAY_NANOS = 20_000_000;

  private static final long MAX_BUFFERED_BYTES = 64 << 20;

  private final Execution execution;
  private final Session session;
  private final @Nullable TransactionBlock block;
  private final StagedDefinitions definitions;
  private final ClusterGateway cluster;
  private final StatementPlan.PlannedQuery query;
  private final QueryRunner runner;
  private Relation.@Nullable View unavailableView;
  private @Nullable SystemSnapshot systemSnapshot;

  /** Why a table that the query reads from a source is stopped. */
  private @Nullable String sourceStopError;

  QueryExecutor(Execution execution) {
    this.execution = execution;
    session = execution.session;
    block = session.getTransaction().findBlock();
    definitions = session.getTransaction().getDefinitions();
    cluster = execution.cluster;
    query = requireNonNull(execution.plan.query());
    runner =
        new QueryRunner(
            session.services.programs(),
            execution.memory,
            execution.cancellation,
            execution.nowMicros);
  }

  Result executeSelect() {
    return new Result(Result.SELECT_TAG, query.columns(), computeFilteredResult(), null);
  }

  Result executeCopyTo(CopyOptions options) {
    List<ResultColumn> columns = query.columns();
    CopyEncoder encoder =
        new CopyEncoder(
            columns.stream().map(ResultColumn::name).toList(),
            columns.stream().map(ResultColumn::type).toList(),
            options,
            session.getZone());
    BatchSource rows = computeRows();
    session.client.beginCopyOut(options.format() == CopyOptions.Format.BINARY, columns.size());
    session.client.sendCopyData(encoder::writeHeader);
    long rowCount = 0;
    for (Batch next = rows.readBatch(); next != null; next = rows.readBatch()) {
      Batch batch = next;
      execution.cancellation.throwIfCanceled();
      IntStream.range(0, batch.rowCount())
          .forEach(
              row -> session.client.sendCopyData(output -> encoder.writeRow(batch, row, output)));
      rowCount += batch.rowCount();
    }
    session.client.sendCopyData(encoder::writeTrailer);
    session.client.finishCopyOut();
    return Result.fromTag("COPY " + rowCount);
  }

  /** Returns batches without weights. */
  BatchSource computeRows() {
    return computeFilteredResult().openSource();
  }

  /** The expressions of a plain view can fail on a row that it hides from the role. */
  private ResultRows computeFilteredResult() {
    List<Relation.PlainView> views = execution.plan.binding().fallibleViews();
    CatalogVersion catalog = execution.plan.catalog();
    if (views.isEmpty()
        || !new ErrorFilter(
                catalog.getAuthority(session.getSettings().getCurrentRoleName()),
                catalog,
                SessionCatalog::createForStoredViews)
            .hidesRows(views)) {
      return computeResultOrRebind();
    }
    return ErrorFilter.hideValues(this::computeResultOrRebind)
        .mapRemainder(source -> () -> ErrorFilter.hideValues(source::readBatch));
  }

  /** A relation that has disappeared since the binding may have a successor with its name. */
  private ResultRows computeResultOrRebind() {
    try {
      return computeResult();
    } catch (TermflowException failure) {
      throw failure.getSqlState() == SqlState.UNDEFINED_TABLE
              && session.services.catalogCache().getCurrent(execution.cancellation).getVersion()
                  != execution.plan.catalog().getVersion()
          ? new TermflowException(SqlState.STALE_CATALOG, failure.getMessage(), failure)
          : failure;
    }
  }

  /** While a table is stopped, every retry would choose the same commit of its source. */
  private void checkSourceCommitIsReadable(TermflowException failure) {
    if (sourceStopError != null
        && failure.getCause() instanceof TermflowException cause
        && cause.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the log no longer has the query's tables at the last commit that they have in common: "
              + sourceStopError,
          failure);
    }
  }

  private ResultRows computeResult() {
    if (block != null) {
      Stream.concat(execution.plan.namedRelations().stream(), execution.views.views().stream())
          .filter(
              relation -> !(relation instanceof Relation.View view && definitions.isHidden(view)))
          .forEach(relation -> block.pinName(relation, execution.plan.catalog()));
    }
    execution.views.views().forEach(execution::checkPlanDefects);
    session.getTransaction().prepareRead(query.relations());
    execution.awaitFirstCommits();
    execution.awaitPredecessors();
    execution.awaitUnflushedViews();
    if (session.isInBlock()) {
      execution.awaitRebuilds();
    }
    List<Relation.View> unpinnedViews =
        execution.views.views().stream().filter(view -> execution.findPin(view) == null).toList();
    sendViewWarnings();
    long deadlineMillis = cluster.getMonotonicMillis() + STATEMENT_RETRY_MILLIS;
    while (true) {
      try {
        return findOrComputeResult();
      } catch (TermflowException failure) {
        if (failure.getSqlState() == SqlState.SERIALIZATION_FAILURE) {
          checkViewIsRecoverable();
          checkSourceCommitIsReadable(failure);
        }
        if (failure instanceof TransactionLimitException && !session.isInBlock()) {
          session.getTransaction().commitWritesEarly();
        } else if (failure.getSqlState() == SqlState.UNDEFINED_TABLE && session.isInBlock()) {
          checkReplacedViewIsPinned(failure);
        } else if (failure.getSqlState() != SqlState.SERIALIZATION_FAILURE
            || cluster.getMonotonicMillis() > deadlineMillis
            || (session.isInBlock() && !unpinUnavailableView(unpinnedViews))) {
          throw failure;
        }
        execution.memory.releaseAll();
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
        execution.loadEpochs();
        if (execution.awaitRebuilds()) {
          deadlineMillis = cluster.getMonotonicMillis() + STATEMENT_RETRY_MILLIS;
        }
      }
    }
  }

  /** Throws if the failed read was of a lost epoch that no rebuild is going to replace. */
  private void checkViewIsRecoverable() {
    Relation.View view = unavailableView;
    if (view == null) {
      return;
    }
    ViewEpoch epoch = execution.getEpoch(view);
    if (epoch.isLost() && !epoch.isRebuilding()) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "every checkpoint copy of materialized view \""
              + view.name()
              + "\" is lost, and it cannot be rebuilt: "
              + epoch.lastError());
    }
  }

  /**
   * Returns whether the failed read was of one of {@code unpinnedViews}. The client has seen
   * nothing of that epoch, so the block can pin a later one, such as the first after a rebuild.
   */
  private boolean unpinUnavailableView(List<Relation.View> unpinnedViews) {
    Relation.View view = unavailableView;
    unavailableView = null;
    if (view == null
        || !unpinnedViews.contains(view)
        || execution.getEpoch(view).errorState() != null) {
      return false;
    }
    requireNonNull(block).getPinnedViews().removePin(view);
    return true;
  }

  /**
   * A read that finds no worker for a replaced view reports it as dropped. This returns if the read
   * can be repeated, because the view's pin has not expired.
   */
  private void checkReplacedViewIsPinned(TermflowException failure) {
    CatalogVersion catalog = session.services.catalogCache().getCurrent(execution.cancellation);
    List<Long> replacementIds = new ArrayList<>();
    for (Relation.View view : execution.views.views()) {
      if (!(catalog.findRelation(view.name()) instanceof Relation.View current)
          || current.getFirstViewId() != view.getFirstViewId()) {
        throw failure;
      }
      if (current.id() != view.id()) {
        PinnedViews.Pin pin = execution.findPin(view);
        if (pin == null) {
          throw failure;
        }
        if (cluster.getMonotonicMillis() > pin.getExpiryMillis()) {
          throw new TermflowException(
              SqlState.SERIALIZATION_FAILURE,
              "the pinned epoch of materialized view \""
                  + view.name()
                  + "\" has expired, and the view was replaced");
        }
        replacementIds.add(current.id());
      }
    }
    if (replacementIds.isEmpty()) {
      throw failure;
    }
    execution.getRelations().stream()
        .filter(
            relation ->
                relation instanceof Relation.Table
                    && relation.id() > 0
                    && !ProvisionalIds.isProvisional(relation))
        .forEach(table -> catalog.getRelation(table.id()));
    // The response updates the list of live workers.
    cluster.getEpochs(replacementIds, execution.cancellation);
  }

  private ResultRows findOrComputeResult() {
    Relation.View view = execution.isPlanShared ? execution.views.findOnlyView() : null;
    if (view == null) {
      return runQuery();
    }
    PreparedQuery prepared = query.prepared();
    ResultKey key =
        new ResultKey(
            prepared,
            execution.parameters,
            prepared.usesNow() ? execution.nowMicros : 0,
            execution.plan.binding().expandedLength());
    CachedEpoch cached = getCachedEpoch(view);
    ResultRows rows = cached.findResult(key);
    if (rows != null) {
      return rows;
    }
    rows = runQuery();
    // The result can share arrays with any batch that the statement has read.
    return rows.hasRemainder()
        ? rows
        : cached.addResult(key, rows.getBatches(), execution.memory.getReservedBytes());
  }

  /** Buffers the first rows, so that a failure of a result of ordinary size can be retried. */
  private ResultRows runQuery() {
    QueryPlan plan =
        execution.cancellation.runComputation(
            () -> query.prepared().bindParameters(execution.parameters, execution.nowMicros));
    BatchSource source =
        plan.plan().sources().size() > 1 && !execution.views.views().isEmpty()
            ? new JoinedViewReads(plan, this::findSizedView, this::readView, runner)
                .computeResult(viewRows -> runPlan(plan, viewRows))
            : runPlan(plan, new HashMap<>());
    List<Batch> batches = new ArrayList<>();
    long maxByteCount = Math.min(MAX_BUFFERED_BYTES, execution.memory.getLimitBytes() / 4);
    for (long byteCount = 0; byteCount < maxByteCount; ) {
      Batch batch = source.readBatch();
      if (batch == null) {
        return new ResultRows(batches);
      }
      execution.memory.reserveBytes(batch.estimateBytes());
      byteCount += batch.estimateBytes();
      batches.add(batch);
    }
    return new ResultRows(batches, source);
  }

  /** {@code viewRows} has the rows of the sources that were read already, by source index. */
  private BatchSource runPlan(QueryPlan plan, Map<Integer, List<Batch>> viewRows) {
    if (!viewRows.isEmpty()
        && viewRows.size() == plan.plan().sources().size()
        && execution.cancellation.runComputation(() -> runner.tryRunSmallJoin(plan, viewRows))
            instanceof BatchSource joined) {
      return joined;
    }
    List<BatchSource> sources = openSources(plan.plan().sources(), viewRows);
    return execution.cancellation.runComputation(() -> runner.runQuery(plan, sources));
  }

  private ViewReadPlan.@Nullable SizedView findSizedView(long relationId) {
    Relation.View view = execution.findView(relationId);
    return view == null || view.id() != relationId
        ? null
        : ViewReadPlan.SizedView.fromEpoch(view, execution.getEpoch(view).committed());
  }

  private CachedEpoch getCachedEpoch(Relation.View view) {
    return session
        .services
        .resultCache()
        .getEpoch(view.id(), requireNonNull(execution.getEpoch(view).committed()));
  }

  /** This also pins views whose scan the planner removed. */
  private void sendViewWarnings() {
    for (Relation.View view : execution.views.views()) {
      ViewEpoch epoch = execution.getEpoch(view);
      if (epoch.errorState() == SqlState.INPUT_RANGES_DIFFER
          || epoch.errorState() == SqlState.VIEW_TIME_AHEAD) {
        throw new TermflowException(
            epoch.errorState(),
            "materialized view \"" + view.name() + "\" cannot be read: " + epoch.lastError());
      }
      if (epoch.state() == ViewState.SUSPENDED) {
        reportStaleView(
            "materialized view \""
                + view.name()
                + "\" is suspended at epoch "
                + (view.getEpochOffset() + requireNonNull(epoch.committed()).epoch())
                + ": "
                + epoch.lastError());
      } else if (epoch.errorState() != null
          || (epoch.hasStoppedInput() && execution.isUnflushed(view))) {
        reportStaleView("materialized view \"" + view.name() + "\" is stale: " + epoch.lastError());
      } else if (epoch.hasStoppedInput()) {
        // No FLUSH of this session has skipped the view.
        session.client.sendWarning(
            SqlState.WARNING,
            "materialized view \"" + view.name() + "\" is stale: " + epoch.lastError());
      } else if (epoch.isUnflushed()) {
        reportStaleView(
            "materialized view \""
                + view.name()
                + "\" is stale: it has resumed, but still lacks a write that preceded a FLUSH");
      }
    }
  }

  private void reportStaleView(String message) {
    if (session.getSettings().getValue("termflow.fail_suspended_reads").equals("on")) {
      throw new TermflowException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    }
    session.client.sendWarning(SqlState.WARNING, message);
  }

  private List<BatchSource> openSources(
      List<DataflowPlan.Source> sources, Map<Integer, List<Batch>> viewRows) {
    Map<Long, List<PartitionRange>> tableRanges =
        block != null ? block.getPinnedTables() : new HashMap<>();
    Map<Long, Map<ScanSpec, List<Batch>>> changedRowsByTable = new HashMap<>();
    List<BatchSource> opened = new ArrayList<>(sources.size());
    for (DataflowPlan.Source source : sources) {
      long id = source.relationId();
      Relation.View view = execution.findView(id);
      if (view == null && !SystemTables.isSystemTable(id)) {
        Relation.Table table = (Relation.Table) execution.plan.catalog().getRelation(id);
        PendingWrites writes = session.findPendingWrites(table);
        if (writes != null && writes.hasChangedRows()) {
          Map<ScanSpec, List<Batch>> changedRows =
              changedRowsByTable.computeIfAbsent(id, _ -> readChangedRows(table, writes, sources));
          opened.add(BatchSource.fromBatches(requireNonNull(changedRows.get(source.scan()))));
        } else {
          opened.add(openTable(table, writes, source.scan(), tableRanges));
        }
      } else if (view != null && view.id() == id) {
        List<Batch> rows = viewRows.remove(opened.size());
        opened.add(rows == null ? readView(view, source.scan()) : BatchSource.fromBatches(rows));
      } else {
        BatchSource rows =
            view == null
                ? SystemTables.openRows(id, getSystemSnapshot())
                : BatchSource.fromBatches(List.of(computeEpochRows(id, view)));
        opened.add(rows.applyScan(source.scan()));
      }
    }
    return opened;
  }

  private Batch computeEpochRows(long relationId, Relation.View view) {
    PinnedViews.Pin pin = execution.findPin(view);
    CatalogVersion catalog = pin == null ? execution.plan.catalog() : pin.catalog();
    return EpochTable.computeRows(
        relationId,
        pin == null ? view : pin.definition(),
        execution.getEpoch(view),
        definitions.isHidden(view)
            ? definitions.mapToStoredIds(execution.plan.catalog())
            : catalog);
  }

  /** Each dry run sees the latest rows, so all scans of {@code table} share one. */
  private Map<ScanSpec, List<Batch>> readChangedRows(
      Relation.Table table, PendingWrites writes, List<DataflowPlan.Source> sources) {
    if (block != null) {
      block.checkChangesAreReadable(table, writes);
      block.unpinTable(table);
    }
    return writes.readRows(
        sources.stream()
            .filter(source -> source.relationId() == table.id())
            .map(DataflowPlan.Source::scan)
            .distinct()
            .toList(),
        execution.memory);
  }

  private BatchSource openTable(
      Relation.Table visibleTable,
      @Nullable PendingWrites writes,
      ScanSpec scan,
      Map<Long, List<PartitionRange>> tableRanges) {
    Relation.Table table = definitions.getStoredTable(visibleTable);
    if (table.source() instanceof ExternalTable external && !tableRanges.containsKey(table.id())) {
      addSourceRanges(external.sourceId(), table, tableRanges);
    }
    if (writes == null
        && definitions.isEmpty()
        && new IndexScan(cluster, execution.cancellation, runner, table, scan).openRows(tableRanges)
            instanceof BatchSource rows) {
      return rows;
    }
    List<PartitionRange> ranges =
        tableRanges.computeIfAbsent(table.id(), _ -> getTableRanges(table));
    if (!definitions.isEmpty()) {
      // Another session can have stored a column of its own at the position of a staged one.
      definitions.getCatalog(session.services.catalogCache().getCurrent(execution.cancellation));
    }
    if (writes == null || writes.isOriginalWithin(ranges)) {
      return TableSource.open(cluster, execution.cancellation, runner, table, scan, ranges);
    }
    // A concurrent write, or the original of a repeat, can have stored a key that the transaction
    // inserts.
    List<Integer> columns =
        Stream.concat(scan.columns().stream(), table.primaryKey().stream()).distinct().toList();
    BatchSource stored =
        TableSource.open(
            cluster,
            execution.cancellation,
            runner,
            table,
            new ScanSpec(columns, scan.filter(), List.of(), -1, scan.timeZone()),
            ranges);
    UnaryOperator<Batch> keyFilter =
        writes.createAppendedKeyFilter(table.primaryKey().stream().map(columns::indexOf).toList());
    BatchSource visible =
        () -> {
          Batch batch = stored.readBatch();
          return batch == null
              ? null
              : keyFilter
                  .apply(batch)
                  .selectColumns(scan.columns().stream().map(columns::indexOf).toList());
        };
    return visible.concatenate(BatchSource.fromBatches(writes.getAppendedRows()).applyScan(scan));
  }

  /**
   * A query or block reads all tables of one source at the same commit. {@code tableRanges} has the
   * source's id once that is chosen.
   */
  private void addSourceRanges(
      long sourceId, Relation.Table table, Map<Long, List<PartitionRange>> tableRanges) {
    if (tableRanges.containsKey(sourceId)) {
      throw new TermflowException(
          SqlState.SERIALIZATION_FAILURE,
          "table \""
              + table.name()
              + "\" was stopped or had no snapshot at the commit of its source that this transaction block reads");
    }
    List<Relation> relations = new ArrayList<>(execution.getRelations());
    execution.getRelations().stream()
        .filter(
            relation -> relation instanceof Relation.View && ProvisionalIds.isProvisional(relation))
        .forEach(
            view -> relations.addAll(execution.plan.catalog().listUpstream((Relation.View) view)));
    List<Relation.Table> tables =
        Stream.concat(
                Stream.of(table),
                relations.stream()
                    .filter(Relation.Table.class::isInstance)
                    .map(Relation.Table.class::cast)
                    .filter(
                        other -> other.source() != null && other.source().sourceId() == sourceId)
                    .map(definitions::getStoredTable))
            .toList();
    if (tables.stream().anyMatch(ProvisionalIds::isProvisional)) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "the table of a source has no snapshot before its transaction commits; commit first");
    }
    SourceCommit commit =
        SourceReads.awaitCommit(
            cluster,
            execution.cancellation,
            sourceId,
            tables,
            error -> {
              sourceStopError = error;
              session.client.sendWarning(SqlState.WARNING, error);
            });
    tableRanges.put(sourceId, List.of());
    commit.ranges().forEach(range -> tableRanges.put(range.relationId(), List.of(range)));
  }

  /** The log reports a dropped table like one that was never written, so the catalog decides. */
  private List<PartitionRange> getTableRanges(Relation.Table table) {
    List<PartitionRange> ranges = cluster.getOffsets(List.of(table), execution.cancellation);
    if (ranges.stream().anyMatch(range -> range.endOffset() == 0)
        && !ProvisionalIds.isProvisional(table)) {
      session.services.catalogCache().getCurrent(execution.cancellation).getRelation(table.id());
    }
    return ranges;
  }

  private BatchSource readView(Relation.View view, ScanSpec scan) {
    CommittedEpoch epoch = requireNonNull(execution.getEpoch(view).committed());
    long retryMillis = getRetryMillis(view);
    List<Integer> tasks =
        TaskSelector.selectTasks(
            view.plan().partitionKeys(), scan.filter(), epoch.checkpoints().size());
    CachedEpoch cached = getCachedEpoch(view);
    return cached.scanTasks(
        tasks,
        scan,
        (missingTasks, maxWholeValueCount) -> {
          IndexChoice index = view.chooseIndex(scan);
          if (index.kind() == IndexChoice.Kind.KEY_ORDER && cached.markKeyOrderUsed()) {
            // The catalog does not have this index, so the standbys learn of it only here.
            var _ = cluster.requestIndex(view.id(), index.keys());
          }
          try {
            return cluster.readTasks(
                new ViewReader.ViewRead(
                    view.id(),
                    view.name(),
                    epoch,
                    missingTasks,
                    scan.withIndex(index.keys()),
                    retryMillis),
                maxWholeValueCount,
                execution.memory,
                execution.cancellation);
          } catch (TermflowException failure) {
            unavailableView = view;
            throw failure;
          }
        });
  }

  private long getRetryMillis(Relation.View view) {
    PinnedViews.Pin pin = execution.findPin(view);
    if (pin == null) {
      return UNPINNED_RETRY_MILLIS;
    }
    return Math.max(MIN_PINNED_RETRY_MILLIS, pin.getExpiryMillis() - cluster.getMonotonicMillis());
  }

  private SystemSnapshot getSystemSnapshot() {
    if (systemSnapshot == null) {
      systemSnapshot =
          new SystemSnapshot(
              cluster,
              execution.cancellation,
              execution.memory,
              execution.plan.catalog(),
              Privileges.getAuthority(session.getSettings(), execution.plan.catalog()),
              SessionCatalog::createForStoredViews,
              session.getSettings().getAllValues(),
              execution::findPlanWarning,
              definitions.createNameMapping(execution.plan.catalog()));
    }
    return systemSnapshot;
  }
}
