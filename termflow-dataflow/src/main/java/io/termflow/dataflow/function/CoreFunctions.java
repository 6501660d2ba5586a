package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.INTERVAL;
import static io.termflow.core.type.TypeKind.JSONB;
import static io.termflow.core.type.TypeKind.NUMERIC;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Hashing;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.SumOverflows;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueOrder;
import java.util.Arrays;
import java.util.List;

/** Casts, comparisons, and the functions that work on every type. */
final class CoreFunctions {
  /** Like a cast to varchar(n), but a longer value is an error. */
  static final String ASSIGN_VARCHAR = "assign_varchar";

  private CoreFunctions() {}

  static void defineOverloads(String name, Functions functions) {
    if (Expressions.isComparison(name)) {
      functions
          .define(BOOLEAN, ANY, ANY)
          .markInfallible()
          .markCheap()
          .computeVector(arguments -> Comparisons.compareVectors(name, arguments));
    }
    switch (name) {
      case Expressions.CAST ->
          functions
              .define(ANY, ANY)
              .markCheap()
              .markInfallibleIf(Casts::isInfallible)
              .computeVector(Casts::castVector);
      case Expressions.STRICT_CAST ->
          functions.define(ANY, ANY).markCheap().computeVector(Casts::castStrictly);
      case ASSIGN_VARCHAR -> functions.define(ANY, TEXT).computeVector(Casts::castStrictly);
      case Expressions.NOT ->
          functions
              .define(BOOLEAN, BOOLEAN)
              .markInfallible()
              .markCheap()
              .computeVector(CoreFunctions::negateBooleans);
      case Expressions.IS_NULL ->
          functions
              .define(BOOLEAN, ANY)
              .markNonStrict()
              .markInfallible()
              .markCheap()
              .computeVector(CoreFunctions::findNulls);
      case Expressions.IS_NOT_DISTINCT ->
          functions
              .define(BOOLEAN, ANY, ANY)
              .markNonStrict()
              .markInfallible()
              .markCheap()
              .computeBoolean(row -> (row.isNull(0) && row.isNull(1)) || areEqual(row));
      case Expressions.NULLIF -> {
        functions
            .define(ANY, ANY, ANY)
            .markNonStrict()
            .markInfallible()
            .markCheap()
            .computeVector(CoreFunctions::nullifyEqualRows);
        for (TypeKind kind : List.of(TypeKind.DATE, TypeKind.TIMESTAMP)) {
          functions
              .define(kind, kind, TypeKind.TIMESTAMPTZ)
              .markNonStrict()
              .markInfallible()
              .appendRows(CoreFunctions::nullifyEqualInstant);
        }
      }
      case Expressions.GREATEST, Expressions.LEAST -> {
        int sign = name.equals(Expressions.GREATEST) ? 1 : -1;
        functions
            .define(ANY, ANY)
            .markVariadic()
            .markNonStrict()
            .markInfallible()
            .markCheap()
            .appendRows((row, builder) -> row.appendArgument(findExtreme(row, sign), builder));
      }
      case Expressions.CANONICAL_KEY ->
          functions
              .define(ANY, ANY)
              .markInfallible()
              .markCheap()
              .computeVector(CoreFunctions::canonicalizeKeys);
      case Expressions.PARTIAL_SUM_OF_COPIES ->
          functions
              .define(ANY, ANY, TypeKind.BIGINT)
              .markInfallible()
              .appendRows((row, builder) -> builder.appendValue(sumCopies(row)));
      case Expressions.CHECK_SINGLE_ROW ->
          functions.define(BOOLEAN, TypeKind.BIGINT).computeBoolean(CoreFunctions::checkSingleRow);
      case "format_type" ->
          functions
              .define(TEXT, TypeKind.BIGINT, INTEGER)
              .markNonStrict()
              .computeObject(
                  row ->
                      row.isNull(0)
                          ? null
                          : TypeNames.formatType(
                              row.getLong(0), row.isNull(1) ? null : row.getInt(1)));
      case Expressions.HASH_BUCKET ->
          functions
              .define(TypeKind.BIGINT, ANY)
              .markVariadic()
              .markNonStrict()
              .markInfallible()
              .computeVector(CoreFunctions::assignBuckets);
      case "num_nulls" ->
          functions
              .define(INTEGER, ANY)
              .markVariadic()
              .markNonStrict()
              .markInfallible()
              .computeLong(CoreFunctions::countNulls);
      case "num_nonnulls" ->
          functions
              .define(INTEGER, ANY)
              .markVariadic()
              .markNonStrict()
              .markInfallible()
              .computeLong(row -> row.getCount() - countNulls(row));
      default -> {}
    }
  }

  private static boolean areEqual(Arguments row) {
    return !row.isNull(0)
        && !row.isNull(1)
        && row.compareArguments(ValueOrder.of(row.getType(0)), 0, 1) == 0;
  }

  private static void nullifyEqualInstant(Arguments row, VectorBuilder builder) {
    long unitMicros = row.getType(0).kind() == TypeKind.DATE ? DateTimes.MICROS_PER_DAY : 1;
    if (!row.isNull(0)
        && !row.isNull(1)
        && DateTimes.toUtc(row.getLong(0) * unitMicros, row.getZone()) == row.getLong(1)) {
      builder.appendNull();
    } else {
      row.appendArgument(0, builder);
    }
  }

  private static Value sumCopies(Arguments row) {
    DataType type = row.getResultType();
    Value marker = SumOverflows.createMarker(type);
    if (row.getValue(0).equals(marker)) {
      return marker;
    }
    if (type.isLong()) {
      double product = row.getDouble(0) * (double) row.getLong(1);
      double sum = type.kind() == TypeKind.REAL ? (float) product : product;
      return Double.isInfinite(sum) && Double.isFinite(row.getDouble(0))
          ? marker
          : Value.of(Double.doubleToLongBits(sum));
    }
    try {
      return Intervals.toValue(IntervalMath.multiplyExactly(row.getInterval(0), row.getLong(1)));
    } catch (TermflowException _) {
      return marker;
    }
  }

  private static boolean checkSingleRow(Arguments row) {
    if (row.getLong(0) > 1) {
      throw new TermflowException(
          SqlState.CARDINALITY_VIOLATION,
          "more than one row returned by a subquery used as an expression");
    }
    return true;
  }

  private static Vector assignBuckets(Arguments arguments) {
    long[] hashes = new long[arguments.getRowCount()];
    for (int index = 0; index < arguments.getCount(); index++) {
      Vector vector = arguments.getVector(index);
      for (int row = 0; row < hashes.length; row++) {
        long word =
            switch (vector) {
              case LongVector longs -> longs.values()[row];
              case BytesVector bytes -> bytes.dictionary().hashEntry(bytes.codes()[row]);
            };
        hashes[row] = Hashing.combineHash(hashes[row], vector.isNull(row) ? 0 : word);
      }
    }
    Arrays.setAll(hashes, row -> 1 + (hashes[row] & (Expressions.HASH_BUCKET_COUNT - 1)));
    return new LongVector(hashes, null);
  }

  private static long countNulls(Arguments row) {
    int count = 0;
    for (int index = 0; index < row.getCount(); index++) {
      count += row.isNull(index) ? 1 : 0;
    }
    return count;
  }

  private static int findExtreme(Arguments row, int sign) {
    ValueOrder order = ValueOrder.of(row.getResultType());
    int best = 0;
    for (int index = 1; index < row.getCount(); index++) {
      if (row.isNull(best)
          || (!row.isNull(index) && sign * row.compareArguments(order, index, best) > 0)) {
        best = index;
      }
    }
    return best;
  }

  private static Vector negateBooleans(Arguments arguments) {
    long[] values = arguments.getLongs(0);
    long[] result = new long[arguments.getRowCount()];
    for (int row = 0; row < result.length; row++) {
      result[row] = values[row] ^ 1;
    }
    return new LongVector(result, null);
  }

  private static Vector findNulls(Arguments arguments) {
    boolean[] nulls = arguments.getVector(0).nulls();
    long[] result = new long[arguments.getRowCount()];
    for (int row = 0; nulls != null && row < result.length; row++) {
      result[row] = nulls[row] ? 1 : 0;
    }
    return new LongVector(result, null);
  }

  private static Vector canonicalizeKeys(Arguments arguments) {
    if (ValueOrder.isCanonical(arguments.getType(0))) {
      return arguments.getVector(0);
    }
    if (arguments.getType(0).kind().isArray()) {
      return ArrayFunctions.mapElements(
          arguments,
          Expressions.canonicalizeKey(
              new Expression.Column(0, arguments.getType(0).getElementType())));
    }
    return switch (arguments.getType(0).kind()) {
      case NUMERIC ->
          RowKernels.computeObjects(arguments, row -> row.getDecimal(0).stripTrailingZeros());
      case INTERVAL ->
          RowKernels.computeObjects(
              arguments, row -> IntervalMath.canonicalize(row.getInterval(0)));
      case JSONB -> RowKernels.computeObjects(arguments, row -> Json.stripZeros(row.getJson(0)));
      case CHAR ->
          RowKernels.computeObjects(
              arguments,
              row ->
                  Utf8.decode(
                      row.getData(0),
                      row.getStart(0),
                      Utf8.findTrimmedEnd(row.getData(0), row.getStart(0), row.getEnd(0))));
      default -> {
        long[] values = arguments.getLongs(0);
        long[] result = new long[arguments.getRowCount()];
        for (int row = 0; row < result.length; row++) {
          result[row] = Double.doubleToLongBits(Double.longBitsToDouble(values[row]) + 0.0);
        }
        yield new LongVector(result, null);
      }
    };
  }

  private static Vector nullifyEqualRows(Arguments arguments) {
    if (arguments.isConstant(1)
        && !arguments.isNull(1)
        && ValueOrder.of(arguments.getType(0)) == ValueOrder.INTEGER
        && arguments.getType(0).equals(arguments.getType(1))
        && !LongKernels.containsValue(
            arguments.getLongs(0), arguments.getRowCount(), arguments.getLong(1))) {
      return arguments.getVector(0);
    }
    return RowKernels.appendRows(
        arguments,
        (row, builder) -> {
          if (areEqual(row)) {
            builder.appendNull();
          } else {
            row.appendArgument(0, builder);
          }
        });
  }
}
