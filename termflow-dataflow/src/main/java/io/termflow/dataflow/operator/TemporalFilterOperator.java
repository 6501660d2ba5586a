package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.ColumnReader;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@link PlanNode.TemporalFilter}. A table row holds the input row, the second of its next
 * transition, its expiry second if it has a start, and its weight. A row with a start is visible
 * once its next transition is its expiry.
 */
public final class TemporalFilterOperator extends TableOperator {
  private final List<Integer> inputColumns;
  private final int transitionColumn;
  private final int expiryColumn;
  private final ExpiryFilter expiry;
  private final @Nullable CompiledExpression validFrom;

  public TemporalFilterOperator(OperatorContext context, PlanNode.TemporalFilter node) {
    List<Integer> columns = ColumnLists.createRange(node.getOutputTypes().size());
    int weightColumn = columns.size() + (node.validFrom() == null ? 1 : 2);
    List<DataType> types = new ArrayList<>(node.getOutputTypes());
    types.addAll(Collections.nCopies(weightColumn + 1 - columns.size(), TableSpec.WORD));
    TableSpec spec =
        new TableSpec(types)
            .setKeyCount(columns.size())
            .setExpiryColumn(columns.size())
            .setWeightColumn(weightColumn)
            .setPartitionColumns(node.partitionKeys());
    super(
        node.validFrom() == null ? context : context.withResultColumns(null),
        node,
        spec,
        new ColumnReader(columns, weightColumn),
        columns);
    inputColumns = columns;
    transitionColumn = columns.size();
    expiryColumn = weightColumn - 1;
    expiry = new ExpiryFilter(node.input(), node.expiry(), context);
    validFrom = node.validFrom() == null ? null : context.compileExpression(node.validFrom());
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    Batch live = expiry.selectLiveRows(batch, inputColumns, timeMicros);
    if (live.columns().size() == transitionColumn) {
      live = Batches.appendColumn(live, expiry.computeSeconds(live, timeMicros));
    }
    table.addWeightedRows(validFrom == null ? live : addTransitions(live, validFrom), rows);
  }

  @Override
  protected void expireRows(int count) {
    int expiredCount = 0;
    for (int index = 0; index < count; index++) {
      long expirySecond = table.getWord(rows[index], expiryColumn);
      if (expirySecond <= getEpochSecond()) {
        rows[expiredCount++] = rows[index];
      } else {
        table.setExpiry(rows[index], expirySecond);
      }
    }
    table.deleteRows(rows, expiredCount);
  }

  @Override
  protected boolean canHideRows() {
    return validFrom != null;
  }

  @Override
  protected boolean isVisible(RowStore store, int row) {
    return store.getWord(row, transitionColumn) == store.getWord(row, expiryColumn);
  }

  /**
   * Inserts the transition column before the expiry, and drops the rows that never become valid.
   */
  private Batch addTransitions(Batch live, CompiledExpression start) {
    LongVector starts = (LongVector) start.evaluate(live, timeMicros);
    long[] expirySeconds = ((LongVector) live.getColumn(transitionColumn)).values();
    long[] transitions = new long[live.rowCount()];
    int count = 0;
    for (int row = 0; row < live.rowCount(); row++) {
      boolean hasStarted = starts.values()[row] <= timeMicros;
      transitions[row] =
          hasStarted ? expirySeconds[row] : OperatorContext.getExpirySecond(starts.values()[row]);
      if (!starts.isNull(row) && (hasStarted || transitions[row] < expirySeconds[row])) {
        rows[count++] = row;
      }
    }
    Batch withTransitions =
        Batches.appendColumn(Batches.selectFirstColumns(live, transitionColumn), transitions);
    return Batches.appendColumn(withTransitions, expirySeconds).gather(rows, count);
  }
}
