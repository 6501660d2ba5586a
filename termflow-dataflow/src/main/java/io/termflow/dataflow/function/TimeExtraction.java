package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.DATE;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.INTERVAL;
import static io.termflow.core.type.TypeKind.NUMERIC;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.TIME;
import static io.termflow.core.type.TypeKind.TIMESTAMP;
import static io.termflow.core.type.TypeKind.TIMESTAMPTZ;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_DAY;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_HOUR;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_MINUTE;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_SECOND;
import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.TimeField;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** extract and date_part. A field is computed as an unscaled long with the field's scale. */
final class TimeExtraction {
  private TimeExtraction() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "extract" -> {
        for (TypeKind kind : List.of(DATE, TIMESTAMP, TIMESTAMPTZ, TIME, INTERVAL)) {
          functions
              .define(NUMERIC, TEXT, kind)
              .deriveType(TimeExtraction::deriveType)
              .markInfallibleIf(call -> hasValidField(call) && !canBeInfinite(call))
              .appendRows((row, builder) -> builder.appendValue(extractValue(row)));
        }
      }
      case "date_part" -> {
        functions
            .define(DOUBLE, TEXT, DATE)
            .expandTo(
                operands ->
                    Expressions.createCall(
                        name,
                        DataType.DOUBLE,
                        operands.get(0),
                        Expressions.createCast(operands.get(1), DataType.TIMESTAMP)));
        for (TypeKind kind : List.of(TIMESTAMP, TIMESTAMPTZ, TIME, INTERVAL)) {
          functions
              .define(DOUBLE, TEXT, kind)
              .markInfallibleIf(TimeExtraction::hasValidField)
              .appendRows((row, builder) -> builder.appendValue(extractValue(row)));
        }
      }
      default -> {}
    }
  }

  private static @Nullable TimeField findLiteralField(List<Expression> operands) {
    return operands.getFirst() instanceof Literal(Value.BytesValue name, _)
        ? TimeField.findField(name.getString())
        : null;
  }

  private static boolean hasValidField(Call call) {
    TimeField field = findLiteralField(call.arguments());
    return field != null && hasField(call.arguments().get(1).type().kind(), field);
  }

  private static DataType deriveType(List<Expression> operands) {
    TimeField field = findLiteralField(operands);
    TypeKind kind = operands.get(1).type().kind();
    return field == null
        ? DataType.NUMERIC
        : DataType.ofNumeric(
            field == TimeField.EPOCH ? (kind == DATE ? 13 : 23) : kind == INTERVAL ? 10 : 8,
            getScale(field, kind));
  }

  private static int getScale(TimeField field, TypeKind kind) {
    return field == TimeField.SECOND || (field == TimeField.EPOCH && kind != DATE)
        ? 6
        : field == TimeField.MILLISECOND ? 3 : 0;
  }

  private static boolean hasField(TypeKind kind, TimeField field) {
    if (kind == TIME) {
      return field.isShorterThanDay() || field == TimeField.EPOCH;
    }
    return switch (field) {
      case TIMEZONE, TIMEZONE_HOUR, TIMEZONE_MINUTE -> kind == TIMESTAMPTZ;
      case WEEK, DOW, ISODOW, DOY, ISOYEAR -> kind != INTERVAL;
      default -> kind != DATE || !field.isShorterThanDay();
    };
  }

  private static boolean canBeInfinite(Call call) {
    Expression time = call.arguments().get(1);
    return isMonotonic(requireNonNull(findLiteralField(call.arguments())))
        && TypeRules.getPreferredKind(time.type().kind()) == TIMESTAMPTZ
        && !(time instanceof Expression.Now);
  }

  /** Such a field of an infinite value is infinite, and any other field is NULL. */
  private static boolean isMonotonic(TimeField field) {
    return field.getMonths() >= 12 || field == TimeField.EPOCH || field == TimeField.ISOYEAR;
  }

  private static Value extractValue(Arguments row) {
    DataType type = row.getResultType();
    if (!Infinities.isInfinite(row, 1)) {
      return type.kind() == DOUBLE
          ? Value.of(Double.doubleToRawLongBits(extractDecimal(row).doubleValue()))
          : type.isLong()
              ? Value.of(extractField(row))
              : Numerics.toValue(extractDecimal(row), type);
    }
    TimeField field = TimeTruncation.getField(row);
    if (row.getType(1).kind() == DATE && !hasField(DATE, field)) {
      throw TimeTruncation.createUnsupportedField(field, row.getType(1));
    }
    if (!isMonotonic(field)) {
      return Value.NULL;
    }
    double infinity = (double) row.getLong(1) * Double.POSITIVE_INFINITY;
    if (type.kind() != DOUBLE) {
      throw TermflowException.createUnsupported(
          "numeric value " + infinity + " as the result of extract, unlike that of date_part,");
    }
    return Value.of(Double.doubleToRawLongBits(infinity));
  }

  private static BigDecimal extractDecimal(Arguments row) {
    TimeField field = TimeTruncation.getField(row);
    TypeKind kind = row.getType(1).kind();
    if (kind == INTERVAL && field == TimeField.EPOCH) {
      Interval interval = row.getInterval(1);
      long quarterDays =
          1461L * (interval.months() / 12) + 120L * (interval.months() % 12) + 4L * interval.days();
      return BigDecimal.valueOf(quarterDays * (86_400 / 4))
          .add(BigDecimal.valueOf(interval.micros(), 6));
    }
    return BigDecimal.valueOf(extractField(row), getScale(field, kind));
  }

  private static long extractField(Arguments row) {
    TimeField field = TimeTruncation.getField(row);
    TypeKind kind = row.getType(1).kind();
    if (!hasField(kind, field)) {
      throw TimeTruncation.createUnsupportedField(field, row.getType(1));
    }
    if (kind == INTERVAL) {
      return extractIntervalField(field, row.getInterval(1));
    }
    long value = row.getLong(1);
    long offset = DateTimes.getOffset(value, TimeOperators.getCalendarZone(row, 1));
    long local = kind == DATE ? value * MICROS_PER_DAY : value + offset;
    return switch (field) {
      case EPOCH -> kind == DATE ? value * 86_400 : value;
      case TIMEZONE -> offset / MICROS_PER_SECOND;
      case TIMEZONE_HOUR -> offset / MICROS_PER_HOUR;
      case TIMEZONE_MINUTE -> offset / MICROS_PER_MINUTE % 60;
      default ->
          field.isShorterThanDay()
              ? extractTimeField(field, kind == TIME ? value : Math.floorMod(local, MICROS_PER_DAY))
              : extractDateField(field, DateTimes.toDate(local));
    };
  }

  private static long extractTimeField(TimeField field, long micros) {
    return field == TimeField.HOUR
        ? micros / MICROS_PER_HOUR
        : field == TimeField.MINUTE ? micros / MICROS_PER_MINUTE % 60 : micros % MICROS_PER_MINUTE;
  }

  static long extractDateField(TimeField field, LocalDate date) {
    int year = date.getYear();
    return switch (field) {
      case DAY -> date.getDayOfMonth();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> (date.getMonthValue() + 2) / 3;
      case DECADE -> Math.floorDiv(year, 10);
      case DOW -> date.getDayOfWeek().getValue() % 7;
      case ISODOW -> date.getDayOfWeek().getValue();
      case DOY -> date.getDayOfYear();
      case ISOYEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
      default -> skipZero(Math.ceilDiv(year, field.getMonths() / 12));
    };
  }

  /** There is no year, century or millennium 0: -1 precedes 1. */
  private static int skipZero(int ordinal) {
    return ordinal > 0 ? ordinal : ordinal - 1;
  }

  private static long extractIntervalField(TimeField field, Interval interval) {
    return switch (field) {
      case DAY -> interval.days();
      case MONTH -> interval.months() % 12;
      case QUARTER -> interval.months() % 12 / 3 + 1;
      default ->
          field.isShorterThanDay()
              ? extractTimeField(field, interval.micros())
              : interval.months() / field.getMonths();
    };
  }
}
