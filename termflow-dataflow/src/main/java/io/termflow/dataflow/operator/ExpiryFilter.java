package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.StateTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a plan node's {@code expiry}. */
public final class ExpiryFilter {
  private final @Nullable CompiledExpression expiry;
  private final FailureSite failures;

  /** Without {@code expiry}, no row of {@code input} expires. */
  public ExpiryFilter(PlanNode input, @Nullable Expression expiry, OperatorContext context) {
    failures = context.failures().createSite(input);
    this.expiry = expiry == null ? null : context.compileExpression(expiry);
  }

  /** Returns the second at which each row expires; the lowest value if its expiry is NULL. */
  public long[] computeSeconds(Batch batch, long timeMicros) {
    long[] seconds = new long[batch.rowCount()];
    if (expiry == null) {
      Arrays.fill(seconds, StateTable.NEVER);
      return seconds;
    }
    LongVector vector = (LongVector) expiry.evaluate(batch, timeMicros);
    long[] micros = vector.values();
    for (int row = 0; row < seconds.length; row++) {
      // The time of a one-off query, which has a single epoch, need not be a whole second.
      seconds[row] =
          vector.isNull(row) || micros[row] <= timeMicros
              ? Long.MIN_VALUE
              : OperatorContext.getExpirySecond(micros[row]);
    }
    return seconds;
  }

  /**
   * Returns {@code columns} of the rows that have not expired, followed by a column with their
   * expiry second if there is an expiry.
   */
  public Batch selectLiveRows(Batch batch, List<Integer> columns, long timeMicros) {
    return expiry == null
        ? batch.selectColumns(columns)
        : failures.applyToValidRows(batch, rows -> dropExpiredRows(rows, columns, timeMicros));
  }

  private Batch dropExpiredRows(Batch batch, List<Integer> columns, long timeMicros) {
    Batch selected = batch.selectColumns(columns);
    long[] seconds = computeSeconds(batch, timeMicros);
    Batch extended = Batches.appendColumn(selected, seconds);
    int[] liveRows = new int[seconds.length];
    int liveCount = 0;
    for (int row = 0; row < seconds.length; row++) {
      liveRows[liveCount] = row;
      liveCount += seconds[row] == Long.MIN_VALUE ? 0 : 1;
    }
    return liveCount == seconds.length ? extended : extended.gather(liveRows, liveCount);
  }
}
