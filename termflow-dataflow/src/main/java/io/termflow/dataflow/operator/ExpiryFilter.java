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
  private static final long MICROS_PER_SECOND = 1_000_000;

  /** 2 to this power of microseconds are about two years. */
  private static final int NEARBY_BITS = 46;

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
    if (vector.nulls() == null && convertNearbyTimes(micros, timeMicros, seconds)) {
      return seconds;
    }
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

  /**
   * Does the work of {@link #computeSeconds} without a division or a branch. Returns false unless
   * all {@code micros} are near enough to {@code timeMicros} for the precision of a double.
   */
  private static boolean convertNearbyTimes(long[] micros, long timeMicros, long[] seconds) {
    long epochSecond = OperatorContext.getEpochSecond(timeMicros);
    long baseMicros = epochSecond * MICROS_PER_SECOND;
    long bits = 0;
    for (int row = 0; row < seconds.length; row++) {
      long distance = micros[row] - baseMicros;
      long second = epochSecond + (long) (((double) distance + (MICROS_PER_SECOND - 0.5)) * 1e-6);
      long liveMask = (timeMicros - micros[row]) >> 63;
      seconds[row] = (second & liveMask) | (Long.MIN_VALUE & ~liveMask);
      bits |= distance + (1L << NEARBY_BITS);
    }
    return bits >>> (NEARBY_BITS + 1) == 0;
  }

  private Batch dropExpiredRows(Batch batch, List<Integer> columns, long timeMicros) {
    Batch selected = batch.selectColumns(columns);
    long[] seconds = computeSeconds(batch, timeMicros);
    Batch extended = Batches.appendColumn(selected, seconds);
    int liveCount = 0;
    while (liveCount < seconds.length && seconds[liveCount] != Long.MIN_VALUE) {
      liveCount++;
    }
    if (liveCount == seconds.length) {
      return extended;
    }
    int[] liveRows = new int[seconds.length];
    liveCount = 0;
    for (int row = 0; row < seconds.length; row++) {
      liveRows[liveCount] = row;
      liveCount += seconds[row] == Long.MIN_VALUE ? 0 : 1;
    }
    return extended.gather(liveRows, liveCount);
  }
}
