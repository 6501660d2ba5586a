package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BIGINT;
import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.DATE;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.INTERVAL;
import static io.termflow.core.type.TypeKind.JSONB;
import static io.termflow.core.type.TypeKind.NUMERIC;
import static io.termflow.core.type.TypeKind.REAL;
import static io.termflow.core.type.TypeKind.SMALLINT;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.TIMESTAMP;
import static io.termflow.core.type.TypeKind.TIMESTAMPTZ;
import static io.termflow.core.type.TypeKind.UNKNOWN;
import static io.termflow.core.type.TypeKind.VARCHAR;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_DAY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.spatial.ShapeText;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.UUID;

/** The kernels of all casts. */
final class Casts {
  private Casts() {}

  static boolean isInfallible(Call cast) {
    DataType source = cast.arguments().getFirst().type();
    DataType target = cast.type();
    if (source.kind().isArray() && target.kind().isArray()) {
      return isInfallible(createElementCast(Expressions.CAST, source, target));
    }
    if (target.kind().isShape()) {
      return ShapeConstructors.isInfallibleCast(cast);
    }
    if (target.kind() == NUMERIC) {
      DataType exact = TypeRules.toNumericType(source);
      return (source.kind() == NUMERIC || TypeRules.isInteger(source))
          && (target.precision() < 0
              || (exact.precision() >= 0
                  && TypeRules.getIntegerDigits(exact) + (exact.scale() > target.scale() ? 1 : 0)
                      <= TypeRules.getIntegerDigits(target)));
    }
    return TypeRules.getBaseKind(target) == TEXT
        || source.kind() == BOOLEAN
        || (source.isLong()
            && (target.kind() == BOOLEAN
                || target.kind() == DATE
                || TypeRules.canCast(source.kind(), target.kind(), CastContext.IMPLICIT)));
  }

  static Vector castVector(Arguments arguments) {
    DataType source = arguments.getType(0);
    DataType target = arguments.getResultType();
    if (TypeRules.getBaseKind(target) == TEXT) {
      return formatTexts(arguments, source, target);
    }
    if (target.kind() == TypeKind.TIME
        && TypeRules.getPreferredKind(source.kind()) == TIMESTAMPTZ) {
      return RowKernels.computeObjects(arguments, Casts::extractTime);
    }
    if (source.kind() == TypeKind.GEOMETRY && target.kind() == JSONB) {
      return RowKernels.computeObjects(
          arguments, row -> JsonFunctions.convertValue(row.getValue(0), source, row.getZone()));
    } else if (source.kind() == TypeKind.GEOMETRY && target.kind() == TypeKind.JSON) {
      return RowKernels.computeObjects(
          arguments, row -> ShapeText.formatJson(row.getValue(0).getBytes()));
    }
    return switch (source.kind()) {
      case TEXT, VARCHAR, CHAR, JSON -> parseTexts(arguments, /* isStrict= */ false);
      case UNKNOWN -> parseTexts(arguments, /* isStrict= */ true);
      case BOOLEAN, UUID -> arguments.getVector(0);
      case BYTEA, GEOMETRY, GEOGRAPHY ->
          target.kind().isShape()
              ? ShapeConstructors.castShapes(arguments)
              : arguments.getVector(0);
      case INTERVAL ->
          target.kind() == TypeKind.TIME
              ? RowKernels.computeLongs(
                  arguments,
                  row ->
                      DateTimes.roundTime(
                          Math.floorMod(row.getInterval(0).micros(), MICROS_PER_DAY),
                          target.precision()))
              : arguments.getVector(0);
      case TIME ->
          RowKernels.computeObjects(
              arguments,
              row ->
                  target.kind() == TypeKind.TIME
                      ? Value.of(DateTimes.roundTime(row.getLong(0), target.precision()))
                      : new Interval(0, 0, row.getLong(0)));
      case SMALLINT, INTEGER, BIGINT, NUMERIC ->
          source.isLong()
              ? castScaled(arguments, Math.max(0, source.scale()), target)
              : castDecimals(arguments, target);
      case REAL, DOUBLE -> castFloats(arguments, source, target);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          source.kind() == target.kind() && target.precision() < 0
              ? arguments.getVector(0)
              : source.kind() != DATE
                      && target.kind() == DATE
                      && TimeOperators.narrowCalendarZone(arguments, 0, 0)
                          instanceof ZoneOffset offset
                  ? castToDates(arguments, offset)
                  : RowKernels.computeLongs(arguments, Casts::castTime);
      case JSONB ->
          target.kind() == TypeKind.JSON
              ? arguments.getVector(0)
              : RowKernels.computeObjects(arguments, row -> castJson(row.getJson(0), target));
      default ->
          source.kind() == target.kind() && target.precision() < 0
              ? arguments.getVector(0)
              : ArrayFunctions.mapElements(
                  arguments, createElementCast(Expressions.CAST, source, target));
    };
  }

  private static Call createElementCast(String name, DataType source, DataType target) {
    return Expressions.createCall(
        name,
        new DataType(target.kind().getElementKind(), target.precision(), target.scale()),
        new Expression.Column(0, source.getElementType()));
  }

  static boolean needsStrictCast(DataType source, DataType target) {
    return switch (target.getElementType().kind()) {
      case JSON, JSONB, INTERVAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          TypeRules.getBaseKind(source.getElementType()) == TEXT;
      default -> false;
    };
  }

  static Vector castStrictly(Arguments arguments) {
    DataType source = arguments.getType(0);
    return source.kind().isArray()
        ? ArrayFunctions.mapElements(
            arguments,
            createElementCast(Expressions.STRICT_CAST, source, arguments.getResultType()))
        : parseTexts(arguments, /* isStrict= */ true);
  }

  private static Vector parseTexts(Arguments arguments, boolean isStrict) {
    ValueFormat format =
        ValueFormat.create(arguments.getResultType(), arguments.getZone(), isStrict);
    return RowKernels.appendRows(
        arguments,
        (row, builder) ->
            format.parseText(row.getData(0), row.getStart(0), row.getEnd(0), builder));
  }

  /** Converts as PostgreSQL does: through 15 significant digits, or 6 for a real. */
  static BigDecimal toDecimal(double value, boolean isReal) {
    if (!Double.isFinite(value)) {
      throw TermflowException.createUnsupported("numeric value " + value);
    }
    // A decimal of up to 15 digits that converts to the value is the result of rounding it.
    for (int scale = 0; !isReal && scale <= 9; scale += 3) {
      double factor = (double) Numerics.getPowerOfTen(scale);
      double unscaled = Math.rint(value * factor);
      if (Math.abs(unscaled) < 1e15 && unscaled / factor == value) {
        return BigDecimal.valueOf((long) unscaled, scale).stripTrailingZeros();
      }
    }
    return new BigDecimal(value)
        .round(new MathContext(isReal ? 6 : 15, RoundingMode.HALF_EVEN))
        .stripTrailingZeros();
  }

  private static Vector formatTexts(Arguments arguments, DataType source, DataType target) {
    Vector input = arguments.getVector(0);
    int maxLength = target.precision();
    boolean isTrimmed = source.kind() == TypeKind.CHAR && target.kind() != TypeKind.CHAR;
    if (maxLength < 0
        && !isTrimmed
        && (TypeRules.getBaseKind(source) == TEXT
            || source.kind() == UNKNOWN
            || source.kind() == JSONB)) {
      return input;
    }
    ValueFormat format = ValueFormat.create(source, arguments.getZone());
    ValueFormat targetFormat = ValueFormat.create(target, arguments.getZone());
    ByteWriter text = new ByteWriter(64);
    return RowKernels.appendRows(
        arguments,
        (row, builder) -> {
          text.truncate(0);
          format.formatText(input, row.getRow(), text);
          if (source.kind() == BOOLEAN) {
            byte[] word = Utf8.encode(Boolean.toString(row.getLong(0) != 0));
            text.writeRaw(word, 1, word.length - 1);
          }
          int end =
              isTrimmed
                  ? Utf8.findTrimmedEnd(text.getBuffer(), 0, text.getLength())
                  : text.getLength();
          targetFormat.parseText(
              text.getBuffer(),
              0,
              maxLength < 0 ? end : Utf8.skipCodePoints(text.getBuffer(), 0, end, maxLength),
              builder);
        });
  }

  /** Casts longs that have {@code scale} fraction digits. */
  private static Vector castScaled(Arguments arguments, int scale, DataType target) {
    long[] values = arguments.getLongs(0);
    int rowCount = arguments.getRowCount();
    if (target.kind() == BOOLEAN) {
      return RowKernels.computeLongs(arguments, row -> row.getLong(0) == 0 ? 0 : 1);
    }
    if (target.kind() == DOUBLE) {
      return new LongVector(DoubleKernels.convertScaled(values, scale, rowCount), null);
    }
    if (target.equals(DataType.NUMERIC)
        || (!target.isLong()
            && target.scale() == scale
            && target.precision() >= TypeRules.toNumericType(arguments.getType(0)).precision())) {
      ByteWriter encoded = new ByteWriter(24);
      return RowKernels.appendRows(
          arguments,
          (row, builder) -> {
            encoded.truncate(0);
            Numerics.encode(row.getLong(0), scale, encoded);
            ((BytesVectorBuilder) builder).appendBytes(encoded.getBuffer(), 0, encoded.getLength());
          });
    }
    if (target.kind() == REAL || !target.isLong()) {
      return castDecimals(arguments, target);
    }
    int shift = Math.max(0, target.scale()) - scale;
    long[] rounded =
        shift < 0
            ? LongKernels.divideRounding(values, Numerics.getPowerOfTen(-shift), rowCount)
            : values;
    if (TypeRules.isInteger(target)) {
      return new LongVector(LongKernels.checkWidth(rounded, rowCount, target), null);
    }
    long bound = Numerics.getPowerOfTen(target.precision() - Math.max(0, shift));
    if (!LongKernels.isWithin(rounded, rowCount, 1 - bound, bound - 1)) {
      return castDecimals(arguments, target);
    }
    return new LongVector(
        shift > 0
            ? LongKernels.transformLinear(rounded, Numerics.getPowerOfTen(shift), 0, rowCount)
            : rounded,
        null);
  }

  private static Vector castDecimals(Arguments arguments, DataType target) {
    return target.equals(DataType.NUMERIC)
        ? arguments.getVector(0)
        : RowKernels.computeObjects(arguments, row -> castDecimal(row.getDecimal(0), target));
  }

  static Value castDecimal(BigDecimal value, DataType target) {
    if (target.kind() == NUMERIC) {
      return Numerics.toValue(value, target);
    }
    if (TypeRules.isInteger(target)) {
      BigInteger rounded = value.setScale(0, RoundingMode.HALF_UP).unscaledValue();
      if (rounded.bitLength() >= Long.SIZE) {
        throw LongKernels.createOverflow(target);
      }
      return Value.of(LongKernels.checkWidth(rounded.longValue(), target));
    }
    double converted = target.kind() == REAL ? value.floatValue() : value.doubleValue();
    return Value.of(
        Double.doubleToRawLongBits(
            DoubleKernels.checkResult(converted, false, value.signum() == 0)));
  }

  private static Vector castFloats(Arguments arguments, DataType source, DataType target) {
    return switch (target.kind()) {
      case DOUBLE -> arguments.getVector(0);
      case REAL ->
          RowKernels.computeLongs(
              arguments,
              row ->
                  Double.doubleToRawLongBits(
                      DoubleKernels.checkResult(
                          (float) row.getDouble(0),
                          Double.isInfinite(row.getDouble(0)),
                          row.getDouble(0) == 0)));
      case NUMERIC ->
          RowKernels.computeObjects(
              arguments, row -> toDecimal(row.getDouble(0), source.kind() == REAL));
      default ->
          new LongVector(
              DoubleKernels.roundToIntegers(arguments.getLongs(0), arguments.getRowCount(), target),
              null);
    };
  }

  private static Vector castToDates(Arguments arguments, ZoneOffset offset) {
    long[] micros = arguments.getLongs(0);
    long offsetMicros = DateTimes.getOffset(0, offset);
    long[] days = new long[arguments.getRowCount()];
    for (int row = 0; row < days.length; row++) {
      days[row] = Math.floorDiv(micros[row] + offsetMicros, MICROS_PER_DAY);
    }
    return Infinities.copyInfinities(micros, days, DateTimes.INFINITE_DAY);
  }

  private static Value extractTime(Arguments row) {
    long local = DateTimes.toLocal(row.getLong(0), TimeOperators.getCalendarZone(row, 0));
    return DateTimes.isInfinite(local)
        ? Value.NULL
        : Value.of(
            DateTimes.roundTime(
                Math.floorMod(local, MICROS_PER_DAY), row.getResultType().precision()));
  }

  private static long castTime(Arguments row) {
    TypeKind source = row.getType(0).kind();
    DataType target = row.getResultType();
    if (Infinities.isInfinite(row, 0)) {
      return Long.signum(row.getLong(0))
          * (target.kind() == DATE ? DateTimes.INFINITE_DAY : DateTimes.INFINITE_MICROS);
    }
    long micros =
        source == DATE ? DateTimes.checkDate(row.getLong(0)) * MICROS_PER_DAY : row.getLong(0);
    if (source != target.kind()) {
      micros =
          source == TIMESTAMPTZ
              ? DateTimes.toLocal(micros, row.getZone())
              : target.kind() == TIMESTAMPTZ ? DateTimes.toUtc(micros, row.getZone()) : micros;
    }
    return target.kind() == DATE
        ? Math.floorDiv(micros, MICROS_PER_DAY)
        : DateTimes.roundTimestamp(micros, target.precision());
  }

  private static Value castJson(Json document, DataType target) {
    return switch (document) {
      case Json.JsonBoolean(boolean value) when target.kind() == BOOLEAN -> Value.of(value);
      case Json.JsonNumber(BigDecimal value) when target.kind() != BOOLEAN ->
          castDecimal(value, target);
      default ->
          throw new TermflowException(
              SqlState.INVALID_PARAMETER_VALUE,
              "cannot cast jsonb " + document.getTypeName() + " to type " + target);
    };
  }
}
