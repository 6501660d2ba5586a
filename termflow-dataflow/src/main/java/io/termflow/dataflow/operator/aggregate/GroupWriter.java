package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.operator.Batches;
import io.termflow.dataflow.operator.ExpiryFilter;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.StateTable;
import org.jspecify.annotations.Nullable;

/** Adds rows or partial states to the groups in an aggregate's table. */
final class GroupWriter {
  private final AggregateLayout layout;
  private final StateTable table;
  private final boolean isInputReduced;
  private final @Nullable ExpiryFilter expiry;

  GroupWriter(
      OperatorContext context,
      PlanNode.Aggregate node,
      AggregateLayout layout,
      StateTable table,
      boolean isInputReduced) {
    this.layout = layout;
    this.table = table;
    this.isInputReduced = isInputReduced;
    Expression inputExpiry = node.expiry();
    expiry =
        inputExpiry == null
            ? null
            : new ExpiryFilter(
                Expressions.remapColumns(inputExpiry, node.groupKeys()::indexOf), context);
  }

  /** Returns the rows that have not expired, if accumulators read them, and stores their groups. */
  Batch addRows(Batch batch, int[] rows, long timeMicros) {
    Batch input = isInputReduced ? batch : batch.selectColumns(layout.inputColumns);
    Batch keys = Batches.selectFirstColumns(input, layout.keyCount);
    int insertedCount = table.findOrInsertRows(keys, rows);
    if (expiry != null
        && insertedCount > 0
        && scheduleGroups(
            expiry.computeSeconds(
                keys.gather(table.getInsertedIndexes(), insertedCount), timeMicros),
            rows,
            OperatorContext.getEpochSecond(timeMicros))) {
      // Without calls, nothing reads the rows again.
      input =
          layout.accumulators.isEmpty() && layout.heapAccumulators.isEmpty()
              ? input.slice(0, 0)
              : dropDeletedGroups(input, rows);
    }
    layout.accumulateRows(table, rows, input, true);
    return input;
  }

  /**
   * Sets the expiry of new groups, and deletes those that have expired; returns whether one had.
   */
  private boolean scheduleGroups(long[] seconds, int[] rows, long epochSecond) {
    int[] positions = table.getInsertedIndexes();
    IntList expiredRows = new IntList();
    for (int index = 0; index < seconds.length; index++) {
      if (seconds[index] <= epochSecond) {
        expiredRows.add(rows[positions[index]]);
      } else {
        table.setExpiry(rows[positions[index]], seconds[index]);
      }
    }
    table.deleteRows(expiredRows.getArray(), expiredRows.size());
    return !expiredRows.isEmpty();
  }

  private Batch dropDeletedGroups(Batch input, int[] rows) {
    int[] positions = new int[input.rowCount()];
    int count = 0;
    for (int position = 0; position < positions.length; position++) {
      if (table.isLive(rows[position])) {
        rows[count] = rows[position];
        positions[count++] = position;
      }
    }
    return input.gather(positions, count);
  }
}
