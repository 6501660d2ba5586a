package io.termflow.log.scan;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.log.state.Block;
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
  /** The selection of every row of a block; compared by identity. */
  static final int[] ALL_ROWS = new int[0];

  /** {@code predicate} reads a batch of only {@code columns}. */
  private record Conjunct(Long filterId, int[] columns, CompiledPredicate predicate) {}

  private final List<Conjunct> conjuncts = new ArrayList<>();

  CompiledFilter(@Nullable Expression filter, String timeZone, FilterRegistry registry) {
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
          new Conjunct(filterId, columns, ExpressionCompiler.compilePredicate(remapped, zone)));
    }
  }

  /**
   * Returns the ascending rows in {@code [startRow, endRow)} that pass. Rows outside that range are
   * not evaluated, because they could raise an error that is not the reader's.
   */
  int[] selectRows(Block block, int startRow, int endRow, ScanBuffers buffers) {
    if (endRow - startRow == block.getRowCount()) {
      return selectShared(block, conjuncts.size() - 1, buffers);
    }
    int[] rows = new int[endRow - startRow];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = startRow + index;
    }
    for (Conjunct conjunct : conjuncts) {
      rows = narrowRows(block, rows, conjunct, buffers);
    }
    return rows;
  }

  private int[] selectShared(Block block, int lastConjunct, ScanBuffers buffers) {
    if (lastConjunct < 0) {
      return ALL_ROWS;
    }
    Conjunct conjunct = conjuncts.get(lastConjunct);
    int[] rows = block.getSelection(conjunct.filterId());
    if (rows == null) {
      int[] candidates = selectShared(block, lastConjunct - 1, buffers);
      rows = narrowRows(block, candidates, conjunct, buffers);
      block.putSelection(conjunct.filterId(), rows, rows == candidates ? 0 : rows.length);
    }
    return rows;
  }

  private static int[] narrowRows(
      Block block, int[] candidates, Conjunct conjunct, ScanBuffers buffers) {
    boolean isWholeBlock = candidates == ALL_ROWS;
    int candidateCount = isWholeBlock ? block.getRowCount() : candidates.length;
    if (candidateCount == 0) {
      return candidates;
    }
    List<Vector> columns = new ArrayList<>(conjunct.columns().length);
    for (int column : conjunct.columns()) {
      columns.add(
          block
              .getColumn(column)
              .gatherRows(
                  isWholeBlock ? ScanBuffers.ASCENDING_ROWS : candidates,
                  candidateCount,
                  buffers.getInputValues(columns.size())));
    }
    int count =
        conjunct
            .predicate()
            .selectRows(new Batch(candidateCount, columns, null), 0, buffers.selectedRows);
    if (count == candidateCount) {
      return candidates;
    }
    int[] rows = Arrays.copyOf(buffers.selectedRows, count);
    for (int index = 0; !isWholeBlock && index < count; index++) {
      rows[index] = candidates[rows[index]];
    }
    return rows;
  }

  /**
   * Equalities with a constant go first, by column: they cannot fail, are selective, and are what
   * views have in common. The others keep their order, as one may guard the next.
   */
  private static int rankConjunct(Expression conjunct) {
    List<Expression> operands = Expressions.getArguments(conjunct);
    return Expressions.isCall(conjunct, Expressions.EQUAL)
            && operands.getFirst() instanceof Expression.Column column
            && operands.getLast() instanceof Expression.Literal
        ? column.index()
        : Integer.MAX_VALUE;
  }
}
