package io.termflow.frontend.query;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Joins inputs of at most one batch each. Creating the operators and tables of a program takes
 * several times as long as such a join.
 */
final class SmallJoins {
  private static final int MAX_INPUT_BYTES = 1 << 20;

  private final Map<Integer, List<Batch>> rowsBySourceIndex;
  private final ZoneId zone;
  private final long nowMicros;

  SmallJoins(Map<Integer, List<Batch>> rowsBySourceIndex, ZoneId zone, long nowMicros) {
    this.rowsBySourceIndex = rowsBySourceIndex;
    this.zone = zone;
    this.nowMicros = nowMicros;
  }

  /** Returns the rows of {@code node}, or null if it needs a program. */
  @Nullable Batch evaluateNode(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> readSource(scan);
      case PlanNode.Filter filter
          when Expressions.isCheap(filter.predicate())
              && evaluateNode(filter.input()) instanceof Batch input ->
          input.rowCount() == 0
              ? input
              : ExpressionCompiler.compilePredicate(filter.predicate(), zone)
                  .filterBatch(input, nowMicros);
      case PlanNode.Project project
          when project.expressions().stream().allMatch(Expressions::isCheap)
              && evaluateNode(project.input()) instanceof Batch input ->
          projectRows(project, input);
      case PlanNode.Join join
          when (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT)
              && join.residual() == null
              && evaluateNode(join.left().node()) instanceof Batch left
              && evaluateNode(join.right().node()) instanceof Batch right ->
          joinRows(join, left, right);
      default -> null;
    };
  }

  private @Nullable Batch readSource(PlanNode.Scan scan) {
    List<Batch> batches = requireNonNull(rowsBySourceIndex.get(scan.sourceIndex()));
    long rowCount = 0;
    long byteCount = 0;
    for (Batch batch : batches) {
      rowCount += batch.rowCount();
      byteCount += batch.estimateBytes();
    }
    if (rowCount > Batch.TARGET_ROW_COUNT || byteCount > MAX_INPUT_BYTES) {
      return null;
    }
    return batches.isEmpty()
        ? Batch.fromRows(scan.types(), List.of())
        : Batch.concatenate(batches).selectColumns(ColumnLists.createRange(scan.types().size()));
  }

  private Batch projectRows(PlanNode.Project project, Batch input) {
    if (input.rowCount() == 0) {
      return Batch.fromRows(project.getOutputTypes(), List.of());
    }
    List<Vector> columns = new ArrayList<>();
    for (Expression expression : project.expressions()) {
      columns.add(ExpressionCompiler.compile(expression, zone).evaluate(input, nowMicros));
    }
    return new Batch(input.rowCount(), columns, input.weights());
  }

  /** Returns null if the result exceeds one batch. */
  private static @Nullable Batch joinRows(PlanNode.Join join, Batch left, Batch right) {
    Map<List<Value>, List<Integer>> rightRowsByKey = new HashMap<>();
    for (int row = 0; row < right.rowCount(); row++) {
      List<Value> key = readKey(join, join.right().keys(), right, row);
      if (key != null) {
        rightRowsByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(row);
      }
    }
    List<Integer> paddingRows =
        join.kind() == JoinKind.LEFT ? List.of(right.rowCount()) : List.of();
    IntList leftRows = new IntList();
    IntList rightRows = new IntList();
    for (int row = 0; row < left.rowCount(); row++) {
      List<Value> key = readKey(join, join.left().keys(), left, row);
      for (int match : key == null ? paddingRows : rightRowsByKey.getOrDefault(key, paddingRows)) {
        leftRows.add(row);
        rightRows.add(match);
      }
      if (leftRows.size() > Batch.TARGET_ROW_COUNT) {
        return null;
      }
    }
    Batch paddedRight =
        paddingRows.isEmpty() ? right : appendNullRow(right, join.right().node().getOutputTypes());
    return combineRows(
        left.gather(leftRows.getArray(), leftRows.size()),
        paddedRight.gather(rightRows.getArray(), rightRows.size()));
  }

  /** Returns null if the key has a NULL that equals nothing. */
  private static @Nullable List<Value> readKey(
      PlanNode.Join join, List<Integer> columns, Batch batch, int row) {
    List<Value> key = new ArrayList<>(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      key.add(batch.getColumn(columns.get(index)).getValue(row));
      if (key.getLast().isNull() && !join.areNullsEqual().get(index)) {
        return null;
      }
    }
    return key;
  }

  private static Batch appendNullRow(Batch batch, List<DataType> types) {
    Batch nullRow = Batch.fromRows(types, List.of(Collections.nCopies(types.size(), Value.NULL)));
    return Batch.concatenate(List.of(batch, nullRow));
  }

  /** Returns null if a product of weights overflows, which a program reports. */
  private static @Nullable Batch combineRows(Batch left, Batch right) {
    long[] weights = new long[left.rowCount()];
    for (int row = 0; row < weights.length; row++) {
      if (left.getWeight(row) > Long.MAX_VALUE / right.getWeight(row)) {
        return null;
      }
      weights[row] = left.getWeight(row) * right.getWeight(row);
    }
    List<Vector> columns = new ArrayList<>(left.columns());
    columns.addAll(right.columns());
    return new Batch(weights.length, columns, weights);
  }
}
