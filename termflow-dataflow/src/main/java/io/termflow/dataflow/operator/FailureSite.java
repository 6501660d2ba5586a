package io.termflow.dataflow.operator;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.failure.FailureSearch;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.value.BatchTooLargeException;
import io.termflow.dataflow.value.ValueFormat;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Records the failures on the output rows of one plan node. An operator treats a failing row as
 * absent and records it with its weight, so the row's retraction, which fails too, cancels it.
 */
public final class FailureSite {
  private static final int MAX_VALUE_LENGTH = 100;

  private final FailureTable table;
  private final int nodeIndex;
  private final List<DataType> types;

  /** The first of these that does not fail is the expiry of a row. */
  private final List<Expression> expiries;

  private final ZoneId zone;
  private final List<CompiledExpression> compiledExpiries = new ArrayList<>();

  FailureSite(
      FailureTable table,
      int nodeIndex,
      List<DataType> types,
      List<Expression> expiries,
      ZoneId zone) {
    this.table = table;
    this.nodeIndex = nodeIndex;
    this.types = types;
    this.expiries = expiries;
    this.zone = zone;
  }

  /**
   * The {@code value} of the rows on which a function does not fail, and the other rows' errors.
   */
  public record PartialResult<T>(T value, Map<Integer, TermflowException> failures) {}

  /**
   * Applies {@code function}, which has no side effects, to the rows of {@code batch} on which it
   * does not fail, and records the others.
   */
  public <T> T applyToValidRows(Batch batch, Function<Batch, T> function) {
    return recordFailures(batch, evaluateRows(batch, function));
  }

  /** Records the failures in the {@code result} of {@code batch}, and returns its value. */
  public <T> T recordFailures(Batch batch, PartialResult<T> result) {
    result.failures().forEach((row, error) -> addRow(batch, row, batch.getWeight(row), error));
    return result.value();
  }

  static <T> PartialResult<T> evaluateRows(Batch batch, Function<Batch, T> function) {
    try {
      return new PartialResult<>(function.apply(batch), Map.of());
    } catch (TermflowException failure) {
      if (failure instanceof BatchTooLargeException && batch.rowCount() > 1) {
        throw failure;
      }
      Map<Integer, TermflowException> failures =
          FailureSearch.findFailures(
              batch.rowCount(),
              (start, end) -> {
                var _ = function.apply(batch.slice(start, end));
              });
      int[] positions = FailureSearch.listValidPositions(batch.rowCount(), failures);
      return new PartialResult<>(
          function.apply(batch.gather(positions, positions.length)), failures);
    }
  }

  /** Stores the positions of the rows that satisfy {@code predicate}; the value is their number. */
  public static PartialResult<Integer> selectRows(
      Batch batch, CompiledPredicate predicate, int[] positions) {
    try {
      return new PartialResult<>(predicate.selectRows(batch, 0, positions), Map.of());
    } catch (TermflowException _) {
      IntList matches = new IntList();
      Map<Integer, TermflowException> failures =
          FailureSearch.findFailures(
              batch.rowCount(),
              (start, end) -> {
                int count = predicate.selectRows(batch.slice(start, end), 0, positions);
                for (int index = 0; index < count; index++) {
                  matches.add(start + positions[index]);
                }
              });
      System.arraycopy(matches.getArray(), 0, positions, 0, matches.size());
      return new PartialResult<>(matches.size(), failures);
    }
  }

  /** Adds {@code weight} copies of a row of {@code batch}, which has the node's first columns. */
  public void addRow(Batch batch, int row, long weight, TermflowException error) {
    FailureSearch.requireDataError(error);
    long expiryMicros = computeExpiry(batch, row);
    if (expiryMicros > table.getTimeMicros()) {
      List<String> values = new ArrayList<>();
      for (Value value : batch.getRow(row)) {
        values.add(formatValue(value, types.get(values.size())));
      }
      table.addRow(nodeIndex, values, expiryMicros, weight, error);
    }
  }

  /** A row whose expiry cannot be computed never expires. */
  private long computeExpiry(Batch batch, int row) {
    if (compiledExpiries.isEmpty()) {
      expiries.forEach(expiry -> compiledExpiries.add(ExpressionCompiler.compile(expiry, zone)));
    }
    for (CompiledExpression compiledExpiry : compiledExpiries) {
      try {
        Value value =
            compiledExpiry.evaluate(batch.slice(row, row + 1), table.getTimeMicros()).getValue(0);
        return value.isNull() ? Long.MIN_VALUE : value.getLong();
      } catch (TermflowException failure) {
        FailureSearch.requireDataError(failure);
      }
    }
    return Long.MAX_VALUE;
  }

  private String formatValue(Value value, DataType type) {
    return value.isNull()
        ? "null"
        : FailureTable.truncateText(
            ValueFormat.create(type, zone).formatValue(value), MAX_VALUE_LENGTH);
  }
}
