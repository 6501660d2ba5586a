package io.termflow.dataflow.operator;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.failure.FailureSearch;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowReader;
import io.termflow.dataflow.state.RowStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Emits the output of stored rows, and records those whose output fails, such as a sum that
 * overflows.
 */
public final class OutputFailures {
  private final OperatorContext context;
  private final RowReader reader;
  private final List<Integer> columns;
  private final FailureSite site;
  private @Nullable OutputDemand demand;

  public OutputFailures(OperatorContext context, PlanNode node, RowReader reader) {
    this.context = context;
    this.reader = reader;
    columns = ColumnLists.createRange(node.getOutputTypes().size());
    site = context.failures().createGroupSite(node);
  }

  void setConsumer(PlanNode.Unary consumer) {
    demand = new OutputDemand(context, reader, consumer);
  }

  void insertRows(RowStore store, int[] rows, int count) {
    if (count > 0) {
      context.emitBatch(readValidRows(store, rows, count, 1));
    }
  }

  void retractRows(RowStore store, int[] rows, int count) {
    if (count > 0) {
      context.emitBatch(readValidRows(store, rows, count, -1).negateWeights());
    }
  }

  /**
   * Inserts or retracts each of {@code rows[0..count)}, according to its entry in {@code signs}.
   */
  public void emitRows(RowStore store, int[] rows, int count, long[] signs) {
    IntList inserted = new IntList();
    IntList retracted = new IntList();
    for (int index = 0; index < count; index++) {
      (signs[index] > 0 ? inserted : retracted).add(rows[index]);
    }
    retractRows(store, retracted.getArray(), retracted.size());
    insertRows(store, inserted.getArray(), inserted.size());
  }

  /** Records the failing ones of {@code rows[0..count)} with {@code sign}; returns their number. */
  public int recordFailingRows(RowStore store, int[] rows, int count, int sign) {
    return count - readValidRows(store, rows, count, sign).rowCount();
  }

  /** Records a row by its output columns before the first one that fails. */
  void addRow(RowStore store, int row, int sign, TermflowException error) {
    int[] rows = {row};
    SortedMap<Integer, TermflowException> failedColumns =
        FailureSearch.findFailures(
            columns.size(),
            (start, end) -> reader.readRows(columns.subList(start, end), store, rows, 1));
    Batch values =
        reader.readRows(
            failedColumns.isEmpty() ? columns : columns.subList(0, failedColumns.firstKey()),
            store,
            rows,
            1);
    site.addRow(values, 0, sign * values.getWeight(0), error);
  }

  private Batch readValidRows(RowStore store, int[] rows, int count, int sign) {
    try {
      return demand == null
          ? reader.readRows(columns, store, rows, count)
          : demand.readRows(store, rows, count);
    } catch (TermflowException _) {
      Map<Integer, TermflowException> failures =
          FailureSearch.findFailures(
              count,
              (start, end) ->
                  reader.readRows(
                      columns, store, Arrays.copyOfRange(rows, start, end), end - start));
      failures.forEach((position, error) -> addRow(store, rows[position], sign, error));
      return reader.readRows(
          columns, store, rows, FailureSearch.removePositions(rows, count, failures));
    }
  }
}
