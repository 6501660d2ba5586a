package io.termflow.dataflow.join;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.expression.Inequality;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.state.Segment;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * For each probe of a lookup, the inclusive range of sort keys outside of which {@code column} of a
 * stored row cannot satisfy a join condition.
 *
 * @param alternative if present, a row may be in that range instead
 */
record ValueRange(
    int column, ValueOrder order, long[] lows, long[] highs, @Nullable ValueRange alternative) {
  /**
   * A conjunct that bounds {@code column} of the searched input by {@code boundColumn} of the
   * other.
   */
  record Condition(
      int column, int boundColumn, boolean isUpperBound, DataType type, DataType boundType) {
    /** Stops at a conjunct that can fail, because each pair that reaches it must be evaluated. */
    static List<Condition> findConditions(
        @Nullable Expression residual, int leftWidth, boolean isLeftSearched) {
      List<Condition> conditions = new ArrayList<>();
      if (residual == null) {
        return conditions;
      }
      for (Expression conjunct : Expressions.splitConjuncts(residual)) {
        if (Expressions.canFail(conjunct)) {
          break;
        }
        Condition condition = matchComparison(conjunct, leftWidth, isLeftSearched);
        if (condition != null) {
          conditions.add(condition);
        }
      }
      return conditions;
    }

    /**
     * Adds the inequalities between a left and a right column in {@code expression} to {@code
     * thresholds}; returns false if it reads a right column in any other way.
     */
    static boolean collectThresholds(
        Expression expression, int leftWidth, Set<Condition> thresholds) {
      Condition threshold = matchComparison(expression, leftWidth, true);
      if (threshold != null) {
        thresholds.add(threshold);
        return true;
      }
      return expression instanceof Expression.Column column
          ? column.index() < leftWidth
          : Expressions.getArguments(expression).stream()
              .allMatch(argument -> collectThresholds(argument, leftWidth, thresholds));
    }

    private static @Nullable Condition matchComparison(
        Expression comparison, int leftWidth, boolean isLeftSearched) {
      if (!Inequality.comparesInputs(comparison, leftWidth)) {
        return null;
      }
      List<Integer> columns = Expressions.listColumns(comparison);
      int column = isLeftSearched ? Collections.min(columns) : Collections.max(columns);
      Inequality bound = requireNonNull(Inequality.matchConjunct(comparison, leftWidth, column));
      List<Expression> operands = Expressions.getArguments(comparison);
      operands =
          Expressions.collectColumns(operands.getFirst()).get(column)
              ? operands
              : operands.reversed();
      return new Condition(
          column - (isLeftSearched ? 0 : leftWidth),
          bound.boundColumn() - (isLeftSearched ? leftWidth : 0),
          bound.isUpperBound(),
          Inequality.removeWidening(operands.getFirst()).type(),
          Inequality.removeWidening(operands.getLast()).type());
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
        bounds[probe] = vector.isNull(probe) ? limits[probe] : computeBoundKey(vector, probe);
      }
      return new ValueRange(
          column,
          ValueOrder.of(type),
          isUpperBound ? limits : bounds,
          isUpperBound ? bounds : limits,
          null);
    }

    /** Returns the values that can match the old or the new version of each probe. */
    ValueRange createRange(Batch oldProbes, Batch newProbes) {
      ValueRange range = createRange(oldProbes);
      ValueRange other = createRange(newProbes);
      Arrays.setAll(range.lows, probe -> Math.min(range.lows[probe], other.lows[probe]));
      Arrays.setAll(range.highs, probe -> Math.max(range.highs[probe], other.highs[probe]));
      return range;
    }

    /** Returns the values between the old and the new bound of each probe; all if one is NULL. */
    ValueRange createCrossedRange(
        Batch oldProbes, Batch newProbes, @Nullable ValueRange alternative) {
      Vector oldBounds = oldProbes.getColumn(boundColumn);
      Vector newBounds = newProbes.getColumn(boundColumn);
      long[] lows = new long[oldProbes.rowCount()];
      long[] highs = new long[lows.length];
      for (int probe = 0; probe < lows.length; probe++) {
        boolean hasNull = oldBounds.isNull(probe) || newBounds.isNull(probe);
        long oldKey = hasNull ? Long.MIN_VALUE : computeBoundKey(oldBounds, probe);
        long newKey = hasNull ? Long.MAX_VALUE : computeBoundKey(newBounds, probe);
        lows[probe] = Math.min(oldKey, newKey);
        highs[probe] = Math.max(oldKey, newKey);
      }
      return new ValueRange(column, ValueOrder.of(type), lows, highs, alternative);
    }

    /** Returns the key of the greatest value of {@code type} that does not exceed the bound. */
    private long computeBoundKey(Vector bounds, int probe) {
      if (type.equals(boundType)
          || !(type.isLong() || boundType.isLong())
          || (type.kind() != TypeKind.NUMERIC && boundType.kind() != TypeKind.NUMERIC)) {
        return computeKey(ValueOrder.of(type), bounds, probe);
      }
      BigDecimal bound = Numerics.fromValue(bounds.getValue(probe), boundType);
      if (!type.isLong()) {
        byte[] encoded = Numerics.encode(bound);
        return ValueOrder.NUMERIC.toPrefixKey(encoded, 0, encoded.length);
      }
      BigInteger key =
          bound
              .setScale(type.kind() == TypeKind.NUMERIC ? type.scale() : 0, RoundingMode.FLOOR)
              .unscaledValue();
      return key.bitLength() < Long.SIZE
          ? key.longValue()
          : key.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
  }

  boolean mayOverlap(Segment segment, int probe) {
    return order != ValueOrder.INTEGER
        || segment.mayHaveValues(column, lows[probe], highs[probe])
        || (alternative != null && alternative.mayOverlap(segment, probe));
  }

  /**
   * Stores the positions of the {@code count} rows that are in the range of their probe, removes
   * the others from {@code probes}, and returns the remaining number. {@code reader} returns a
   * column.
   */
  int selectPositions(IntFunction<Vector> reader, int[] probes, int count, int[] positions) {
    boolean[] isInRange = new boolean[count];
    for (ValueRange range = this; range != null; range = range.alternative) {
      Vector values = reader.apply(range.column);
      for (int position = 0; position < count; position++) {
        long key = computeKey(range.order, values, position);
        isInRange[position] |=
            key >= range.lows[probes[position]] && key <= range.highs[probes[position]];
      }
    }
    int selectedCount = 0;
    for (int position = 0; position < count; position++) {
      probes[selectedCount] = probes[position];
      positions[selectedCount] = position;
      selectedCount += isInRange[position] ? 1 : 0;
    }
    return selectedCount;
  }

  /** Like {@link #selectPositions}, but removes the other positions from {@code rows} too. */
  int retainRows(IntFunction<Vector> reader, int[] probes, int[] rows, int count) {
    int[] positions = new int[count];
    int selectedCount = selectPositions(reader, probes, count, positions);
    for (int index = 0; index < selectedCount; index++) {
      rows[index] = rows[positions[index]];
    }
    return selectedCount;
  }

  static long computeKey(ValueOrder order, Vector vector, int row) {
    if (vector instanceof LongVector longs) {
      return order.toSortKey(longs.values()[row]);
    }
    BytesVector bytes = (BytesVector) vector;
    return vector.isNull(row)
        ? 0
        : order.toPrefixKey(bytes.dictionary().data(), bytes.getStart(row), bytes.getEnd(row));
  }
}
