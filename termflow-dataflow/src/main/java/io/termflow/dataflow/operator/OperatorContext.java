package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.state.StateStore;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator receives from its task.
 *
 * @param output the batches that the operator has emitted and its consumer has yet to take
 * @param resultColumns if the task's result is a projection of the operator's output, its
 *     expressions
 * @param lookupKeys if the consumer reads a {@link SharedTable}, the output columns that it
 *     searches
 */
public record OperatorContext(
    StateStore state,
    FailureSites failures,
    int taskIndex,
    String timeZone,
    ArrayDeque<Batch> output,
    EvaluationQueue evaluations,
    @Nullable List<Expression> resultColumns,
    @Nullable List<Integer> lookupKeys) {
  private static final long MICROS_PER_SECOND = 1_000_000;

  public OperatorContext withResultColumns(@Nullable List<Expression> columns) {
    return new OperatorContext(
        state, failures, taskIndex, timeZone, output, evaluations, columns, lookupKeys);
  }

  public OperatorContext withLookupKeys(@Nullable List<Integer> keys) {
    return new OperatorContext(
        state, failures, taskIndex, timeZone, output, evaluations, resultColumns, keys);
  }

  public CompiledExpression compileExpression(Expression expression) {
    return ExpressionCompiler.compile(expression, ZoneId.of(timeZone));
  }

  /** Emits a batch of any size, possibly empty. */
  public void emitBatch(Batch batch) {
    if (batch.rowCount() > 0) {
      output.add(batch);
    }
  }

  /** Returns the second of an epoch's time. */
  public static long getEpochSecond(long timeMicros) {
    return Math.floorDiv(timeMicros, MICROS_PER_SECOND);
  }

  /** Returns the first second at which the time is not before {@code expiryMicros}. */
  public static long getExpirySecond(long expiryMicros) {
    return Math.ceilDiv(expiryMicros, MICROS_PER_SECOND);
  }
}
