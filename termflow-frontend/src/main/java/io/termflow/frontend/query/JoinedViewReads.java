package io.termflow.frontend.query;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.index.IndexPlan;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.planner.KeyFlows.KeyFlow;
import io.termflow.sql.planner.QueryPlan;
import io.termflow.sql.planner.ViewReadPlan;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads the views of a query with several sources, each only for the join keys that can match. */
public final class JoinedViewReads {
  /** If the first rows of a view yield too few joined rows, this many times more are read. */
  private static final int LIMIT_GROWTH = 6;

  /** Beyond this size, sending the keys of a join would cost much of what it saves. */
  private static final int MAX_KEY_BYTES = 1 << 20;

  private final QueryPlan query;
  private final LongFunction<ViewReadPlan.@Nullable SizedView> views;
  private final BiFunction<Relation.View, ScanSpec, BatchSource> reader;
  private final QueryRunner runner;

  /** Whether the last {@link #readViews} may have omitted rows because of its limit. */
  private boolean isTruncated;

  /** {@code views} returns null for a relation that is no view. */
  public JoinedViewReads(
      QueryPlan query,
      LongFunction<ViewReadPlan.@Nullable SizedView> views,
      BiFunction<Relation.View, ScanSpec, BatchSource> reader,
      QueryRunner runner) {
    this.query = query;
    this.views = views;
    this.reader = reader;
    this.runner = runner;
  }

  /** {@code runQuery} computes the result from the rows of the views, by source index. */
  public BatchSource computeResult(Function<Map<Integer, List<Batch>>, BatchSource> runQuery) {
    long rowLimit = query.offset() + query.limit();
    ViewReadPlan plan = new ViewReadPlan(query, views, /* canLimit= */ true);
    if (plan.getSteps().stream().noneMatch(ViewReadPlan.Step::isLimited)) {
      return runQuery.apply(readViews(plan, -1));
    }
    while (rowLimit <= IndexPlan.MAX_KEY_COUNT) {
      BatchSource rows = runQuery.apply(readViews(plan, rowLimit));
      if (!isTruncated) {
        return rows;
      }
      List<Batch> batches = rows.readAllBatches();
      if (countRows(batches) == query.limit()) {
        return BatchSource.fromBatches(batches);
      }
      rowLimit *= LIMIT_GROWTH;
    }
    return runQuery.apply(readViews(new ViewReadPlan(query, views, /* canLimit= */ false), -1));
  }

  /** A limited step returns exactly its first {@code rowLimit} rows. */
  private Map<Integer, List<Batch>> readViews(ViewReadPlan plan, long rowLimit) {
    Map<Integer, List<Batch>> rowsBySourceIndex = new HashMap<>();
    isTruncated = false;
    for (ViewReadPlan.Step step : plan.getSteps()) {
      ScanSpec scan =
          step.isLimited() ? step.scan().withLimit(step.scan().order(), rowLimit) : step.scan();
      boolean canMatch = true;
      for (KeyFlow flow : step.flows()) {
        Set<Value> keys =
            collectKeys(
                requireNonNull(rowsBySourceIndex.get(flow.origin().sourceIndex())),
                flow.origin().position());
        if (keys != null) {
          canMatch &= !keys.isEmpty();
          scan = step.restrictScan(scan, flow, keys, plan.getColumnType(flow.origin()));
        }
      }
      BatchSource rows =
          canMatch ? reader.apply(step.view(), scan) : BatchSource.fromBatches(List.of());
      List<Batch> batches =
          (step.isLimited() ? selectFirstRows(step.view(), scan, rows) : rows).readAllBatches();
      isTruncated |= step.isLimited() && countRows(batches) == rowLimit;
      rowsBySourceIndex.put(step.sourceIndex(), batches);
    }
    return rowsBySourceIndex;
  }

  /** Each task returns its own first rows, and their union has gaps beyond the limit. */
  private BatchSource selectFirstRows(Relation.View view, ScanSpec scan, BatchSource rows) {
    List<DataType> types = ColumnLists.selectItems(view.getColumnTypes(), scan.columns());
    List<SortKey> order =
        scan.order().stream()
            .map(key -> key.withColumn(scan.columns().indexOf(key.column())))
            .toList();
    return runner.selectFirstRows(rows, types, order, scan.limit());
  }

  /** Returns the distinct values of a column without NULL; null if they are too many to send. */
  private static @Nullable Set<Value> collectKeys(List<Batch> batches, int position) {
    Set<Value> keys = new LinkedHashSet<>();
    long byteCount = 0;
    for (Batch batch : batches) {
      Vector column = batch.getColumn(position);
      for (int row = 0; row < batch.rowCount(); row++) {
        Value key = column.getValue(row);
        if (!key.isNull() && keys.add(key) && key instanceof Value.BytesValue(byte[] bytes)) {
          byteCount += bytes.length;
        }
        if (keys.size() > IndexPlan.MAX_KEY_COUNT || byteCount > MAX_KEY_BYTES) {
          return null;
        }
      }
    }
    return keys;
  }

  private static long countRows(List<Batch> batches) {
    return batches.stream().mapToLong(Batch::rowCount).sum();
  }
}
