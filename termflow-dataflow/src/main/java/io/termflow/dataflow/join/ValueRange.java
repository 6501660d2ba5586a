package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Inequality;
import io.termflow.dataflow.state.Segment;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each probe of a lookup, the inclusive range of sort keys outside of which {@code column} of a
 * stored row cannot satisfy a join condition.
 */
record ValueRange(int column, ValueOrder order, long[] lows, long[] highs) {
  /**
   * A conjunct that bounds {@code column} of the searched input by {@code boundColumn} of the
   * other.
   */
  record Condition(int column, int boundColumn, boolean isUpperBound, ValueOrder order) {
    /** Returns none if {@code residual} can fail, because each failing pair must be recorded. */
    static List<Condition> findConditions(
        @Nullable Expression residual, int leftWidth, boolean isLeftSearched) {
      List<Condition> conditions = new ArrayList<>();
      if (residual == null || Expressions.canFail(residual)) {
        return conditions;
      }
      for (Expression conjunct : Expressions.splitConjuncts(residual)) {
        for (int column : Expressions.listColumns(conjunct)) {
          Inequality bound = Inequality.matchConjunct(conjunct, leftWidth, column);
          if (bound != null && (column < leftWidth) == isLeftSearched) {
            conditions.add(
                new Condition(
                    column - (isLeftSearched ? 0 : leftWidth),
                    bound.boundColumn() - (isLeftSearched ? leftWidth : 0),
                    bound.isUpperBound(),
                    ValueOrder.of(Expressions.getArguments(conjunct).getFirst().type())));
          }
        }
      }
      return conditions;
    }

    /**
     * Returns the values that can match each row of {@code probes}; at most one for a NULL bound.
     */
    ValueRange createRange(Batch probes) {
      Vector vector = probes.getColumn(boundColumn);
      long[] bounds = new long[probes.rowCount()];
      long[] limits = new long[bounds.length];
      for (int probe = 0; probe < bounds.length; probe++) {
        limits[probe] = isUpperBound ? Long.MIN_VALUE : Long.MAX_VALUE;
        bounds[probe] = vector.isNull(probe) ? limits[probe] : computeKey(order, vector, probe);
      }
      return new ValueRange(
          column, order, isUpperBound ? limits : bounds, isUpperBound ? bounds : limits);
    }

    /**
     * Returns the values that can match the old or the new version of each probe; with {@code
     * excludesCommonMatches}, only those between the two bounds.
     */
    ValueRange createRange(Batch oldProbes, Batch newProbes, boolean excludesCommonMatches) {
      ValueRange range = createRange(oldProbes);
      ValueRange other = createRange(newProbes);
      for (int probe = 0; probe < range.lows.length; probe++) {
        long low = Math.min(range.lows[probe], other.lows[probe]);
        long high = Math.max(range.highs[probe], other.highs[probe]);
        if (excludesCommonMatches && isUpperBound) {
          low = Math.min(range.highs[probe], other.highs[probe]);
        } else if (excludesCommonMatches) {
          high = Math.max(range.lows[probe], other.lows[probe]);
        }
        range.lows[probe] = low;
        range.highs[probe] = high;
      }
      return range;
    }
  }

  boolean mayOverlap(Segment segment, int probe) {
    return order != ValueOrder.INTEGER || segment.mayHaveValues(column, lows[probe], highs[probe]);
  }

  /**
   * Stores the positions among the first {@code count} whose value is in the range of their probe,
   * removes the others from {@code probes}, and returns the remaining number.
   */
  int selectPositions(Vector values, int[] probes, int count, int[] positions) {
    int selectedCount = 0;
    for (int position = 0; position < count; position++) {
      long key = computeKey(order, values, position);
      int probe = probes[position];
      probes[selectedCount] = probe;
      positions[selectedCount] = position;
      selectedCount += key >= lows[probe] && key <= highs[probe] ? 1 : 0;
    }
    return selectedCount;
  }

  private static long computeKey(ValueOrder order, Vector vector, int row) {
    if (vector instanceof LongVector longs) {
      return order.toSortKey(longs.values()[row]);
    }
    BytesVector bytes = (BytesVector) vector;
    return vector.isNull(row)
        ? 0
        : order.toPrefixKey(bytes.dictionary().data(), bytes.getStart(row), bytes.getEnd(row));
  }
}
