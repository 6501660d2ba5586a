package io.termflow.formats;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.Relation;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Computes a Kafka table's generated columns by batch, and attributes each failure to its row. */
public final class GeneratedColumns {
  private static final long MAX_SLICE_BYTES = 32 << 20;

  private record Generation(
      int position, Relation.ColumnDefinition column, CompiledExpression expression) {}

  /** {@code generatedBytes} is the part of the size of {@code rows} that the input lacked. */
  public record Slice(Batch rows, long generatedBytes) {}

  private final List<Generation> generations = new ArrayList<>();

  public GeneratedColumns(Relation.Table table) {
    ZoneId zone = ZoneId.of(requireNonNull(table.kafka()).timeZone());
    var isDeletion = new Expression.Column(table.columns().size(), DataType.BOOLEAN);
    for (int position = 0; position < table.columns().size(); position++) {
      Relation.ColumnDefinition column = table.columns().get(position);
      if (column.generation() instanceof Expression generation) {
        Expression guarded =
            Expressions.createIf(isDeletion, Expressions.createNull(generation.type()), generation);
        generations.add(
            new Generation(position, column, ExpressionCompiler.compile(guarded, zone)));
      }
    }
  }

  /** {@code deletions} are those of {@code rows} that have only a key, and get no values. */
  public Cursor createCursor(Batch rows, BitSet deletions) {
    return new Cursor(rows, deletions);
  }

  /** Completes the rows of one batch in order. */
  public final class Cursor {
    private final Batch input;
    private final BitSet deletions;
    private int startRow;

    /** Halves after a failure and doubles after a success, so a failing row costs few attempts. */
    private int maxRowCount;

    private Cursor(Batch input, BitSet deletions) {
      this.input = input;
      this.deletions = deletions;
      maxRowCount = input.rowCount();
    }

    /** Returns at least the next row, or passes it and fails with its {@link TermflowException}. */
    public Slice computeSlice() {
      while (true) {
        int endRow = Math.min(input.rowCount(), startRow + maxRowCount);
        try {
          Slice slice = computeRows(endRow);
          startRow = endRow;
          maxRowCount = Math.min(input.rowCount(), 2 * maxRowCount);
          return slice;
        } catch (TermflowException failure) {
          maxRowCount = Math.ceilDiv(endRow - startRow, 2);
          if (endRow - startRow == 1) {
            startRow++;
            throw failure;
          }
        }
      }
    }

    private Slice computeRows(int endRow) {
      Batch rows = input.slice(startRow, endRow);
      if (generations.isEmpty()) {
        return new Slice(rows, 0);
      }
      List<Vector> columns = new ArrayList<>(rows.columns());
      columns.add(
          new LongVector(
              IntStream.range(startRow, endRow)
                  .mapToLong(row -> deletions.get(row) ? 1 : 0)
                  .toArray(),
              null));
      Batch arguments = new Batch(rows.rowCount(), List.copyOf(columns), null);
      columns.removeLast();
      long byteCount = 0;
      for (Generation generation : generations) {
        Vector values = computeColumn(generation, arguments);
        columns.set(generation.position(), values);
        byteCount += new Batch(rows.rowCount(), List.of(values), null).estimateBytes();
        if (byteCount > MAX_SLICE_BYTES) {
          throw new TermflowException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the generated columns exceed " + MAX_SLICE_BYTES + " bytes");
        }
      }
      return new Slice(new Batch(rows.rowCount(), columns, null), byteCount);
    }

    private Vector computeColumn(Generation generation, Batch arguments) {
      try {
        Vector values = generation.expression().evaluate(arguments, 0);
        for (int row = 0; generation.column().isNotNull() && row < arguments.rowCount(); row++) {
          if (values.isNull(row) && !deletions.get(startRow + row)) {
            throw new TermflowException(
                SqlState.NOT_NULL_VIOLATION, "a null value violates the not-null constraint");
          }
        }
        return values;
      } catch (RuntimeException | StackOverflowError thrown) {
        TermflowException failure = TermflowException.from(thrown);
        throw new TermflowException(
            failure.getSqlState(),
            "generated column \"" + generation.column().name() + "\": " + failure.getMessage());
      }
    }
  }
}
