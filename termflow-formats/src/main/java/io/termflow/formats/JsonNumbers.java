package io.termflow.formats;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.protocol.model.TimestampUnit;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Converts the JSON numbers that are not in their column's text format. */
public final class JsonNumbers {
  /** The year 10000. A later time results from a wrong unit. */
  private static final BigDecimal MAX_MICROS = BigDecimal.valueOf(253_402_300_800_000_000L);

  /** The starts of 1971 and 2201. A current time in any other unit is outside of them. */
  private static final BigDecimal MIN_ASSUMED_MILLIS = BigDecimal.valueOf(31_536_000_000L);

  private static final BigDecimal MAX_ASSUMED_MILLIS = BigDecimal.valueOf(7_289_654_400_000L);

  private static final int MAX_DIGIT_COUNT = 40;

  private JsonNumbers() {}

  static boolean isTemporal(DataType type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  public static boolean isInteger(DataType type) {
    return type.kind() == TypeKind.BIGINT
        || type.kind() == TypeKind.INTEGER
        || type.kind() == TypeKind.SMALLINT;
  }

  /**
   * Fails if {@code number} is more likely, or as likely, to count another unit than {@code unit}.
   */
  private static void checkUnit(BigDecimal number, TimestampUnit unit) {
    String problem =
        switch (unit.certainty()) {
          case DECLARED -> null;
          case ASSUMED ->
              number.compareTo(MIN_ASSUMED_MILLIS) >= 0 && number.compareTo(MAX_ASSUMED_MILLIS) < 0
                  ? null
                  : "as milliseconds it is not in the years 1971 to 2200; declare its unit with the option timestamp_unit";
          case AMBIGUOUS ->
              number.movePointRight(3).abs().compareTo(MAX_MICROS) >= 0
                  ? null
                  : "Debezium sends milliseconds if the precision of the source column is at most 3; add COLUMN = UNIT to the option timestamp_unit";
        };
    if (problem != null && number.signum() != 0) {
      throw new TermflowException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "the unit of the timestamp " + number.toPlainString() + " is unknown: " + problem);
    }
  }

  /** Returns the value in the text format of {@code type}. */
  static String convertNumber(DataType type, String text, boolean isDebezium, TimestampUnit unit) {
    BigDecimal number = text.length() > MAX_DIGIT_COUNT ? null : new BigDecimal(text);
    if (number == null || Math.abs((long) number.scale()) > MAX_DIGIT_COUNT) {
      return text;
    }
    return switch (type.kind()) {
      case DATE -> isDebezium ? TemporalNumbers.formatDate(number.longValueExact()) : text;
      case TIMESTAMP, TIMESTAMPTZ -> {
        if (unit.nanos() == 0) {
          yield text;
        }
        checkUnit(number, unit);
        BigDecimal micros = number.multiply(BigDecimal.valueOf(unit.nanos(), 3));
        if (micros.abs().compareTo(MAX_MICROS) >= 0) {
          throw new TermflowException(
              SqlState.DATETIME_FIELD_OVERFLOW,
              "timestamp " + text + " is out of range; check the option timestamp_unit");
        }
        yield TemporalNumbers.convertIsoYear(
            Instant.EPOCH
                .plus(micros.setScale(0, RoundingMode.HALF_EVEN).longValue(), ChronoUnit.MICROS)
                .toString());
      }
      default -> number.stripTrailingZeros().toPlainString();
    };
  }
}
