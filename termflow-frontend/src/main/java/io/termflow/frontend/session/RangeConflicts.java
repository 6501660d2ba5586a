package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.query.QueryRunner;
import io.termflow.frontend.query.TableSource;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.read.EpochClient;
import io.termflow.protocol.read.ViewReader;
import io.termflow.sql.binder.ViewDefinition;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.optimizer.Planner;
import io.termflow.sql.optimizer.QueryPlan;
import io.termflow.sql.optimizer.RemovedRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Examines the views of earlier releases whose inputs start at different rows of one table. With
 * the queries of those inputs expanded, such a view reads one range: the retained rows.
 */
final class RangeConflicts {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeConflicts.class);
  private static final long READ_RETRY_MILLIS = 10_000;

  /** Floating-point sums differ in this many bits, because they depend on the order of rows. */
  private static final int ROUNDED_BIT_COUNT = 32;

  /** The hash map's memory for each value of a row. */
  private static final int VALUE_OVERHEAD_BYTES = 96;

  private final Services services;
  private final ClusterGateway cluster;
  private final CatalogVersion catalog;
  private final Cancellation cancellation;

  RangeConflicts(Services services, CatalogVersion catalog, Cancellation cancellation) {
    this.services = services;
    this.catalog = catalog;
    this.cancellation = cancellation;
    cluster = services.cluster();
  }

  /** Returns {@code view} with id 0, and a plan that reads only tables. */
  Relation.View createExpansion(Relation.View view) {
    return ((Relation.View) ViewDefinition.fromView(view).createRelation(createExpandingCatalog()))
        .withErrorPolicy(view.skipsFailingRows());
  }

  private SessionCatalog createExpandingCatalog() {
    List<Relation> relations =
        catalog.getRelations().stream()
            .map(
                relation ->
                    relation instanceof Relation.View view
                        ? new Relation.PlainView(
                            view.id(),
                            view.name(),
                            view.columns(),
                            view.query(),
                            view.plan().timeZone(),
                            view.listDependencyIds(),
                            view.inputBindings(),
                            null)
                        : relation)
            .toList();
    return SessionCatalog.createForStoredViews(catalog.createProvisional(relations));
  }

  boolean hasConflict(Relation.View view) {
    return findEpoch(view) instanceof ViewEpoch epoch
        && epoch.errorState() == SqlState.INPUT_RANGES_DIFFER;
  }

  /** Returns {@code view}, or the upstream view from which it inherits its conflict. */
  Relation.View findOrigin(Relation.View view) {
    for (DataflowPlan.Source source : view.plan().sources()) {
      if (catalog.getRelation(source.relationId()) instanceof Relation.View input
          && hasConflict(input)) {
        return findOrigin(input);
      }
    }
    return view;
  }

  /** Returns whether removed rows no longer affect {@code view} or any of its upstream views. */
  boolean isExpandable(Relation.View view) {
    return createExpansion(view).listDependencyIds().stream()
            .allMatch(
                id ->
                    !(catalog.getRelation(id) instanceof Relation.View input)
                        || equalsRetainedRows(input))
        && equalsRetainedRows(view);
  }

  /** Returns whether the retained rows yield the latest epoch, and that hides no removed row. */
  private boolean equalsRetainedRows(Relation.View view) {
    CommittedEpoch epoch = findEpoch(view) instanceof ViewEpoch latest ? latest.committed() : null;
    if (epoch == null) {
      return false;
    }
    try (MemoryPool.Reservation memory = services.memoryPool().createReservation()) {
      LogicalPlan query = ViewDefinition.fromView(view).bindQuery(createExpandingCatalog());
      String timeZone = view.plan().timeZone();
      LogicalPlan ownQuery =
          ViewDefinition.fromView(view).bindQuery(SessionCatalog.createForStoredViews(catalog));
      Map<Long, List<PartitionRange>> rangesByTable = new HashMap<>();
      for (long id : createExpansion(view).listDependencyIds()) {
        if (catalog.getRelation(id) instanceof Relation.View input
            && (!input.plan().timeZone().equals(timeZone)
                || input.skipsFailingRows() != view.skipsFailingRows())) {
          return false;
        }
        if (catalog.getRelation(id) instanceof Relation.Table table) {
          List<PartitionRange> ranges = listRetainedRanges(table, epoch);
          if (table.primaryKey().isEmpty()
              && ranges.stream().anyMatch(range -> range.startOffset() > 0)
              && RemovedRows.canBeHidden(
                  ownQuery,
                  timeZone,
                  id,
                  TimeUnit.MILLISECONDS.toMicros(table.retentionMillis()),
                  epoch.timeMicros())) {
            return false;
          }
          rangesByTable.put(id, ranges);
        }
      }
      BatchSource storedRows = readRows(view, epoch, memory);
      QueryPlan plan =
          Planner.planQuery(query, timeZone).bindParameters(List.of(), epoch.timeMicros());
      QueryRunner runner =
          new QueryRunner(services.programs(), memory, cancellation, epoch.timeMicros());
      List<BatchSource> sources =
          plan.plan().sources().stream()
              .map(
                  source ->
                      TableSource.open(
                          cluster,
                          cancellation,
                          runner,
                          (Relation.Table) catalog.getRelation(source.relationId()),
                          source.scan(),
                          requireNonNull(rangesByTable.get(source.relationId()))))
              .toList();
      return countRows(storedRows, view, memory)
          .equals(countRows(runner.runQuery(plan, sources), view, memory));
    } catch (TermflowException failure) {
      cancellation.throwIfCanceled();
      if (failure.getSqlState().isRetryable()) {
        throw failure;
      }
      LOGGER.warn(
          "could not compute materialized view {} from the retained rows: {}",
          view.name(),
          failure.getMessage());
      return false;
    }
  }

  private @Nullable ViewEpoch findEpoch(Relation.View view) {
    return EpochClient.findView(cluster.getEpochs(List.of(view.id()), cancellation), view.id());
  }

  private List<PartitionRange> listRetainedRanges(Relation.Table table, CommittedEpoch epoch) {
    return cluster.getOffsets(List.of(table), cancellation).stream()
        .map(
            range ->
                new PartitionRange(
                    table.id(),
                    range.partition(),
                    range.startOffset(),
                    PartitionRange.findRange(epoch.offsets(), table.id(), range.partition())
                            instanceof PartitionRange read
                        ? read.endOffset()
                        : range.endOffset()))
        .toList();
  }

  private BatchSource readRows(
      Relation.View view, CommittedEpoch epoch, MemoryPool.Reservation memory) {
    List<Integer> tasks = IntStream.range(0, epoch.checkpoints().size()).boxed().toList();
    ScanSpec scan =
        new ScanSpec(view.listVisiblePositions(), null, List.of(), -1, view.plan().timeZone());
    return BatchSource.fromBatches(
        cluster.readView(
            new ViewReader.ViewRead(view.id(), view.name(), epoch, tasks, scan, READ_RETRY_MILLIS),
            memory,
            cancellation));
  }

  private static Map<List<Value>, Long> countRows(
      BatchSource rows, Relation.View view, MemoryPool.Reservation memory) {
    Map<List<Value>, Long> counts = new HashMap<>();
    for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      memory.reserveBytes(
          batch.estimateBytes()
              + (long) VALUE_OVERHEAD_BYTES * batch.rowCount() * view.columns().size());
      for (int row = 0; row < batch.rowCount(); row++) {
        List<Value> values = new ArrayList<>();
        for (Value value : batch.getRow(row)) {
          TypeKind kind = view.columns().get(values.size()).type().kind();
          values.add(
              (kind == TypeKind.DOUBLE || kind == TypeKind.REAL) && !value.isNull()
                  ? Value.of(
                      (value.getLong() + (1L << (ROUNDED_BIT_COUNT - 1))) >> ROUNDED_BIT_COUNT)
                  : value);
        }
        counts.merge(values, batch.getWeight(row), Long::sum);
      }
    }
    return counts;
  }
}
