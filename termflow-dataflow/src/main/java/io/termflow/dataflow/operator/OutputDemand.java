package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.ExpressionCosts;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.RowReader;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.value.ValueOrder;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spares a {@link TableOperator} the copying of text that the filter or projection above it would
 * discard.
 */
final class OutputDemand {
  /** After a filter has passed most rows of a batch, this many batches are not filtered early. */
  private static final int BYPASS_BATCH_COUNT = 32;

  private final RowReader reader;
  private final List<Integer> readColumns = new ArrayList<>();
  private final int columnCount;
  private final @Nullable CompiledPredicate filter;
  private int remainingBypassCount;

  /** {@code consumer} is a filter or a projection. */
  OutputDemand(OperatorContext context, RowReader reader, PlanNode.Unary consumer) {
    this.reader = reader;
    List<DataType> types = consumer.input().getOutputTypes();
    columnCount = types.size();
    BitSet usedColumns = new BitSet();
    if (consumer instanceof PlanNode.Filter node) {
      usedColumns.or(Expressions.collectColumns(node.predicate()));
      // A slow predicate must run in its operator's EvaluationQueue, so all columns are read.
      usedColumns.set(0, ExpressionCosts.areFast(List.of(node.predicate())) ? 0 : columnCount);
      filter = ExpressionCompiler.compilePredicate(node.predicate(), ZoneId.of(context.timeZone()));
    } else {
      for (Expression expression : ((PlanNode.Project) consumer).expressions()) {
        usedColumns.or(Expressions.collectColumns(expression));
        // A failing row is recorded with all of its columns.
        usedColumns.set(0, Expressions.canFail(expression) ? columnCount : 0);
      }
      filter = null;
    }
    for (int column = 0; column < columnCount; column++) {
      // Reading any other type can fail, as the result of a sum.
      if (usedColumns.get(column) || ValueOrder.of(types.get(column)) != ValueOrder.BYTES) {
        readColumns.add(column);
      }
    }
  }

  /** Returns rows that the consumer treats like {@code rows[0..count)}; may throw their errors. */
  Batch readRows(RowStore store, int[] rows, int count) {
    List<Integer> allColumns = ColumnLists.createRange(columnCount);
    remainingBypassCount = Math.max(-1, remainingBypassCount - 1);
    if (readColumns.size() == columnCount || remainingBypassCount >= 0) {
      return reader.readRows(allColumns, store, rows, count);
    }
    Batch partial = reader.readRows(readColumns, store, rows, count);
    List<Vector> columns =
        new ArrayList<>(
            Collections.nCopies(
                columnCount,
                new BytesVector(
                    new int[count], new BytesDictionary(new byte[0], new int[2], 1), null)));
    for (int index = 0; index < readColumns.size(); index++) {
      columns.set(readColumns.get(index), partial.getColumn(index));
    }
    Batch batch = new Batch(count, columns, partial.weights());
    if (filter == null) {
      return batch;
    }
    int[] selectedRows = new int[count];
    int selectedCount = filter.selectRows(batch, 0, selectedRows);
    for (int index = 0; index < selectedCount; index++) {
      selectedRows[index] = rows[selectedRows[index]];
    }
    remainingBypassCount = selectedCount > count / 2 ? BYPASS_BATCH_COUNT : 0;
    return reader.readRows(allColumns, store, selectedRows, selectedCount);
  }
}
