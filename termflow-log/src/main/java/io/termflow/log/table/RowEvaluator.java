package io.termflow.log.table;

import io.termflow.core.batch.Batch;
import io.termflow.core.budget.TemporaryMemory;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.SlicedProjection;
import io.termflow.dataflow.plan.Expression;
import io.termflow.log.index.RowCodec;
import io.termflow.log.limits.StatementMemory;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the expressions of one mutation within its statement's memory. It keeps the latest ones
 * compiled, because the steps of a pipeline repeat them.
 */
final class RowEvaluator {
  private final ZoneId zone;
  private final StatementMemory memory;
  private @Nullable Expression latestFilter;
  private @Nullable CompiledPredicate compiledFilter;
  private List<Expression> latestValues = List.of();
  private List<CompiledExpression> compiledValues = List.of();
  private long reservedBytes;

  RowEvaluator(String timeZone, StatementMemory memory) {
    zone = ZoneId.of(timeZone);
    this.memory = memory;
  }

  ZoneId getZone() {
    return zone;
  }

  @SuppressWarnings("ReferenceEquality")
  @Nullable CompiledPredicate compileFilter(@Nullable Expression filter) {
    if (filter != latestFilter) {
      compiledFilter = filter == null ? null : ExpressionCompiler.compilePredicate(filter, zone);
      latestFilter = filter;
    }
    return compiledFilter;
  }

  @SuppressWarnings("ReferenceEquality")
  List<CompiledExpression> compileValues(List<Expression> values) {
    if (values != latestValues) {
      compiledValues =
          values.stream().map(value -> ExpressionCompiler.compile(value, zone)).toList();
      latestValues = values;
    }
    return compiledValues;
  }

  /** Returns the rows of {@code input} that pass {@code predicate}, or all if that is null. */
  int[] selectRows(@Nullable CompiledPredicate predicate, Batch input) {
    int[] selected = new int[input.rowCount()];
    Arrays.setAll(selected, row -> row);
    if (predicate == null) {
      return selected;
    }
    int count =
        TemporaryMemory.runStep(
            memory::reserveBytes, () -> predicate.selectRows(input, 0, selected));
    return Arrays.copyOf(selected, count);
  }

  /** Passes the results of {@code values} for {@code input}, in slices if they are large. */
  void computeSlices(List<CompiledExpression> values, Batch input, Consumer<Batch> consumer) {
    for (var slices = new SlicedProjection(values, input, 0); slices.hasRows(); ) {
      consumer.accept(TemporaryMemory.runStep(memory::reserveBytes, slices::computeSlice));
    }
  }

  byte[] reserveRow(byte[] row) {
    reserveBytes(RowCodec.estimateBytes(row));
    return row;
  }

  void reserveBytes(long byteCount) {
    memory.reserveBytes(byteCount);
    reservedBytes += byteCount;
  }

  void releaseBytes(long byteCount) {
    reserveBytes(-byteCount);
  }

  long getReservedBytes() {
    return reservedBytes;
  }
}
