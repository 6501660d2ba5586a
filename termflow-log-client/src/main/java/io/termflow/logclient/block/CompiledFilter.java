package io.termflow.logclient.block;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.EncodedVector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.ExpressionCosts;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ValueOrder;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scan's filter as a chain of conjuncts, for one thread. Each conjunct sees only the rows that
 * passed the earlier ones, and the block remembers the result of every prefix of the chain.
 */
final class CompiledFilter {
  /**
   * {@code predicate} reads a batch of only {@code columns}.
   *
   * @param isEquality whether it is {@code column = literal}, which many views tend to have in
   *     common
   * @param requiredValue if not null, the conjunct is true exactly where its column has this
   *     physical value
   */
  private record Conjunct(
      Long filterId,
      int[] columns,
      CompiledPredicate predicate,
      boolean isEquality,
      @Nullable Value requiredValue) {}

  private static final List<DataType> INTEGER_TYPES =
      List.of(DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT);

  private final List<Conjunct> conjuncts = new ArrayList<>();
  private final int callCount;

  CompiledFilter(@Nullable Expression filter, String timeZone, FilterRegistry registry) {
    callCount = filter == null ? 0 : ExpressionCosts.countCalls(filter);
    if (filter == null) {
      return;
    }
    ZoneId zone = ZoneId.of(timeZone);
    List<Expression> parts = new ArrayList<>(Expressions.splitConjuncts(filter));
    parts.sort(Comparator.comparingInt(CompiledFilter::rankConjunct));
    Long filterId = FilterRegistry.NO_FILTER;
    for (Expression part : parts) {
      int[] columns = Expressions.collectColumns(part).stream().toArray();
      Expression remapped =
          Expressions.remapColumns(part, column -> Arrays.binarySearch(columns, column));
      filterId = registry.getFilterId(filterId, part, timeZone);
      conjuncts.add(
          new Conjunct(
              filterId,
              columns,
              ExpressionCompiler.compilePredicate(remapped, zone),
              Expressions.findEqualityColumn(part) >= 0,
              findRequiredValue(part)));
    }
  }

  private static @Nullable Value findRequiredValue(Expression conjunct) {
    if (Expressions.findEqualityColumn(conjunct) < 0) {
      return null;
    }
    List<Expression> operands = Expressions.getArguments(conjunct);
    DataType type = operands.getFirst().type();
    Expression.Literal literal = (Expression.Literal) operands.getLast();
    boolean hasSameEncoding =
        literal.type().equals(type)
            || (INTEGER_TYPES.contains(type) && INTEGER_TYPES.contains(literal.type()));
    return ValueOrder.isCanonical(type) && hasSameEncoding && !literal.value().isNull()
        ? literal.value()
        : null;
  }

  /**
   * Returns the ascending rows in {@code [startRow, endRow)} that pass. Rows outside that range are
   * not evaluated, because they could raise an error that is not the reader's.
   */
  Selection selectRows(Block block, int startRow, int endRow, ScanBuffers buffers) {
    if (endRow - startRow == block.getRowCount()) {
      return selectShared(block, buffers);
    }
    return selectBlockRows(block, startRow, endRow, buffers);
  }

  /** Returns the number of calls that the filter evaluates for a row, at most. */
  int getCallCount() {
    return callCount;
  }

  /** Like {@link #selectRows}, but the result's source is {@code block}, and is not remembered. */
  Selection selectBlockRows(Block block, int startRow, int endRow, ScanBuffers buffers) {
    Selection selection =
        new Selection(block, Arrays.copyOfRange(ScanBuffers.ASCENDING_ROWS, startRow, endRow));
    for (Conjunct conjunct : conjuncts) {
      selection = narrowRows(selection, conjunct, buffers);
    }
    return selection;
  }

  /** Continues from the longest prefix of the chain whose result the block remembers. */
  private Selection selectShared(Block block, ScanBuffers buffers) {
    Selection equalRows =
        !conjuncts.isEmpty() && conjuncts.getFirst().requiredValue() instanceof Value value
            ? block.selectEqualRows(conjuncts.getFirst().columns()[0], value)
            : null;
    Selection selection = equalRows == null ? new Selection(block, null) : equalRows;
    int prefixLength = conjuncts.size();
    for (; prefixLength > (equalRows == null ? 0 : 1); prefixLength--) {
      if (block.getSelection(conjuncts.get(prefixLength - 1).filterId())
          instanceof Selection known) {
        selection = known;
        break;
      }
    }
    for (Conjunct conjunct : conjuncts.subList(prefixLength, conjuncts.size())) {
      Selection candidates = selection;
      Selection narrowed = narrowRows(candidates, conjunct, buffers);
      selection = conjunct.isEquality() ? block.shareRows(narrowed) : narrowed;
      block.putSelection(
          conjunct.filterId(), selection, selection == candidates ? 0 : selection.getRowCount());
    }
    return selection;
  }

  private static Selection narrowRows(
      Selection candidates, Conjunct conjunct, ScanBuffers buffers) {
    int candidateCount = candidates.getRowCount();
    if (candidateCount == 0) {
      return candidates;
    }
    int[] candidateRows = candidates.rows();
    List<Vector> columns = new ArrayList<>(conjunct.columns().length);
    for (int column : conjunct.columns()) {
      EncodedVector vector = candidates.source().getColumn(column);
      long[] values = buffers.getInputValues(columns.size());
      columns.add(
          candidateRows == null
              ? vector.readRows(0, candidateCount, values)
              : vector.gatherRows(candidateRows, candidateCount, values));
    }
    int count =
        conjunct
            .predicate()
            .selectRows(new Batch(candidateCount, columns, null), 0, buffers.selectedRows);
    if (count == candidateCount) {
      return candidates;
    }
    int[] rows = Arrays.copyOf(buffers.selectedRows, count);
    for (int index = 0; candidateRows != null && index < count; index++) {
      rows[index] = candidateRows[rows[index]];
    }
    return new Selection(candidates.source(), rows);
  }

  /**
   * Equalities with a constant go first, by column: they cannot fail, are selective, and are what
   * views have in common. The others keep their order, as one may guard the next.
   */
  private static int rankConjunct(Expression conjunct) {
    int column = Expressions.findEqualityColumn(conjunct);
    return column >= 0 ? column : Integer.MAX_VALUE;
  }
}
