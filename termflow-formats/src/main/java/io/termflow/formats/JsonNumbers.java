package io.termflow.formats;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.protocol.model.KafkaSource;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Converts the JSON numbers that are not in their column's text format. */
final class JsonNumbers {
  /** The year 10000. A later time results from a wrong unit. */
  private static final BigDecimal MAX_MICROS = BigDecimal.valueOf(253_402_300_800_000_000L);

  private static final int MAX_DIGIT_COUNT = 40;

  private JsonNumbers() {}

  static boolean isTemporal(DataType type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  static boolean isInteger(DataType type) {
    return type.kind() == TypeKind.BIGINT
        || type.kind() == TypeKind.INTEGER
        || type.kind() == TypeKind.SMALLINT;
  }

  /**
   * Debezium sends milliseconds for a precision up to 3, also beside columns with a finer unit. But
   * the source column can have a higher precision than {@code type}.
   */
  private static boolean canBeDebeziumMillis(DataType type, BigDecimal number, KafkaSource source) {
    return source.isDebezium()
        && source.timestampUnitNanos() < 1_000_000
        && type.precision() >= 0
        && type.precision() <= 3
        && number.movePointRight(3).abs().compareTo(MAX_MICROS) < 0;
  }

  /** The first and last days of the years 1 to 9999 also count, as common bounds of periods. */
  private static boolean isInYears(BigDecimal millis, int firstYear, int lastYear) {
    LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(millis.longValue()), ZoneOffset.UTC);
    return (date.getYear() >= firstYear && date.getYear() <= lastYear)
        || date.equals(LocalDate.of(1, 1, 1))
        || date.equals(LocalDate.of(9999, 12, 31));
  }

  private static long chooseUnitNanos(
      DataType type, BigDecimal number, KafkaSource source, Runnable onAmbiguousUnit) {
    if (!canBeDebeziumMillis(type, number, source)) {
      return source.timestampUnitNanos();
    } else if (source.timestampUnitNanos() == 1 || isInYears(number, 1800, 2200)) {
      return 1_000_000;
    }
    onAmbiguousUnit.run();
    return isInYears(number, 1000, 3000) ? 1_000_000 : source.timestampUnitNanos();
  }

  /** Returns the value in the text format of {@code type}. */
  static String convertNumber(
      DataType type, String text, KafkaSource source, Runnable onAmbiguousUnit) {
    BigDecimal number = text.length() > MAX_DIGIT_COUNT ? null : new BigDecimal(text);
    if (number == null || Math.abs((long) number.scale()) > MAX_DIGIT_COUNT) {
      return text;
    }
    return switch (type.kind()) {
      case DATE -> source.isDebezium() ? TemporalNumbers.formatDate(number.longValueExact()) : text;
      case TIMESTAMP, TIMESTAMPTZ -> {
        if (source.timestampUnitNanos() == 0) {
          yield text;
        }
        BigDecimal micros =
            number.multiply(
                BigDecimal.valueOf(chooseUnitNanos(type, number, source, onAmbiguousUnit), 3));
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
