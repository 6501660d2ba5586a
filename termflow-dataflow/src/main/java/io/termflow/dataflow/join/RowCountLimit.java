package io.termflow.dataflow.join;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fails an epoch in which the output of a set-returning function outgrows the row count that a join
 * may have. Such an operator stores no rows, so it cannot withhold any as {@link
 * MultiplicityLimiter} does.
 */
final class RowCountLimit {
  /** Only multiples of this many rows are checkpointed, so ordinary views write nothing. */
  private static final long UNIT_ROW_COUNT = 1L << 40;

  private final long maxUnitCount;
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];

  /** At most one row, whose weight is the number of units. */
  private @Nullable StateTable table;

  private long remainder;

  RowCountLimit(OperatorContext context) {
    maxUnitCount = context.failures().getMaxJoinRowCount() / UNIT_ROW_COUNT;
    context
        .failures()
        .getTable()
        .appendTableCreation(
            new TableSpec(List.of(TableSpec.WORD)).setKeyCount(0).setWeightColumn(0),
            created -> table = created);
  }

  /** Counts the rows of {@code output}, before it is emitted. */
  void addRows(Batch output) {
    long unitCount = 0;
    long[] weights = output.weights();
    for (int row = 0; weights != null && row < output.rowCount(); row++) {
      unitCount += weights[row] / UNIT_ROW_COUNT;
      remainder += weights[row] % UNIT_ROW_COUNT;
    }
    remainder += weights == null ? output.rowCount() : 0;
    unitCount += remainder / UNIT_ROW_COUNT;
    remainder %= UNIT_ROW_COUNT;
    if (unitCount != 0) {
      requireNonNull(table).addWeightedRows(new Batch(1, List.of(), new long[] {unitCount}), rows);
      checkTotal();
    }
  }

  /**
   * An increase of the parallelism lowers the limit, so a task without input needs this check too.
   */
  void checkTotal() {
    StateTable total = requireNonNull(table);
    if (total.scanRows(0, rows) > 0 && total.getWord(rows[0], 0) > maxUnitCount) {
      throw new TermflowException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "row count of a set-returning function is out of range");
    }
  }
}
