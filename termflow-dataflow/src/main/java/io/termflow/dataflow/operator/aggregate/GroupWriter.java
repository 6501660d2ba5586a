package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.failure.FailureSearch;
import io.termflow.dataflow.operator.ExpiryFilter;
import io.termflow.dataflow.operator.FailureSite;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.StateTable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds rows or partial states to the groups in an aggregate's table. */
final class GroupWriter {
  private final AggregateLayout layout;
  private final StateTable table;
  private final boolean isInputReduced;
  private final @Nullable ExpiryFilter expiry;
  private final FailureSite failures;

  GroupWriter(
      OperatorContext context,
      PlanNode.Aggregate node,
      AggregateLayout layout,
      StateTable table,
      boolean isInputReduced) {
    this.layout = layout;
    failures = context.failures().createGroupSite(node);
    this.table = table;
    this.isInputReduced = isInputReduced;
    Expression inputExpiry = node.expiry();
    expiry =
        inputExpiry == null
            ? null
            : new ExpiryFilter(
                node.input(),
                Expressions.remapColumns(inputExpiry, node.groupKeys()::indexOf),
                context);
  }

  /** Returns the rows that have not expired, if accumulators read them, and stores their groups. */
  Batch addRows(Batch batch, int[] rows, long timeMicros) {
    Batch input = isInputReduced ? batch : batch.selectColumns(layout.inputColumns);
    Batch keys = Batches.selectFirstColumns(input, layout.keyCount);
    int insertedCount = table.findOrInsertRows(keys, rows);
    if (expiry != null
        && insertedCount > 0
        && scheduleGroups(
            computeSeconds(
                expiry,
                keys.gather(table.getInsertedIndexes(), insertedCount),
                input,
                rows,
                timeMicros),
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

  /**
   * A new group whose expiry fails counts as expired, and its rows in {@code input} are recorded.
   */
  private long[] computeSeconds(
      ExpiryFilter filter, Batch newKeys, Batch input, int[] rows, long timeMicros) {
    try {
      return filter.computeSeconds(newKeys, timeMicros);
    } catch (TermflowException _) {
      long[] seconds = new long[newKeys.rowCount()];
      Arrays.fill(seconds, Long.MIN_VALUE);
      Map<Integer, TermflowException> errorsByGroup = new HashMap<>();
      FailureSearch.findFailures(
              seconds.length,
              (start, end) ->
                  System.arraycopy(
                      filter.computeSeconds(newKeys.slice(start, end), timeMicros),
                      0,
                      seconds,
                      start,
                      end - start))
          .forEach(
              (index, error) -> errorsByGroup.put(rows[table.getInsertedIndexes()[index]], error));
      for (int position = 0; position < input.rowCount(); position++) {
        TermflowException error = errorsByGroup.get(rows[position]);
        if (error != null) {
          failures.addRow(
              Batches.selectFirstColumns(input, layout.keyCount),
              position,
              countRows(input, position),
              error);
        }
      }
      return seconds;
    }
  }

  /** Returns the weight of a row, or the number of retractable rows in a partial state. */
  private long countRows(Batch input, int position) {
    return input.columns().size() > layout.types.size() && layout.rowCountColumn >= 0
        ? Accumulator.getWords(input, layout.rowCountColumn)[position]
        : input.getWeight(position);
  }
}
