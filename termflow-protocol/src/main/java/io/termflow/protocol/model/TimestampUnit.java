package io.termflow.protocol.model;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * What a JSON number counts in one timestamp column of a Kafka table. The option timestamp_unit is
 * a list such as {@code 'microseconds, eta = milliseconds'}, of the table's unit and those of
 * columns.
 *
 * @param nanos 0 if the digits are a date, as in a table that the first release stored
 */
public record TimestampUnit(long nanos, Certainty certainty) {
  public static final long MILLISECOND_NANOS = 1_000_000;

  /** The key of the table's unit in the result of {@link #parseOption}. */
  public static final String ALL_COLUMNS = "";

  public enum Certainty {
    DECLARED,
    /** The user has not declared a unit. */
    ASSUMED,
    /**
     * Debezium sends milliseconds for a source column with a precision up to 3, and a finer unit
     * for others. The table declares a finer unit, and this column such a precision.
     */
    AMBIGUOUS
  }

  public static TimestampUnit forColumn(KafkaSource source, Relation.ColumnDefinition column) {
    String option = source.settings().get(KafkaSource.TIMESTAMP_UNIT);
    Map<String, Long> units = option == null ? Map.of() : parseOption(option);
    if (units.get(column.name()) instanceof Long columnNanos) {
      return new TimestampUnit(columnNanos, Certainty.DECLARED);
    }
    long nanos = units.getOrDefault(ALL_COLUMNS, source.timestampUnitNanos());
    if (nanos == MILLISECOND_NANOS && !units.containsKey(ALL_COLUMNS)) {
      return new TimestampUnit(nanos, Certainty.ASSUMED);
    }
    int precision = getScalarType(column).precision();
    boolean isAmbiguous =
        source.isDebezium()
            && isTimestamp(column)
            && nanos < MILLISECOND_NANOS
            && precision >= 0
            && precision <= 3;
    return new TimestampUnit(nanos, isAmbiguous ? Certainty.AMBIGUOUS : Certainty.DECLARED);
  }

  /** Returns the nanoseconds of each unit, by column name. */
  public static Map<String, Long> parseOption(String option) {
    Map<String, Long> units = new HashMap<>();
    for (String entry : option.split(",", -1)) {
      int separator = entry.lastIndexOf('=');
      String unit = entry.substring(separator + 1).strip();
      if (!unit.matches("(milli|micro|nano)?seconds")
          || units.put(
                  entry.substring(0, Math.max(0, separator)).strip(),
                  TimeUnit.valueOf(unit.toUpperCase(Locale.ROOT)).toNanos(1))
              != null) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid value for option \"timestamp_unit\": expected seconds, milliseconds, microseconds or nanoseconds, and for single columns COLUMN = UNIT, once each and separated by commas");
      }
    }
    return units;
  }

  /** Returns whether {@code column} has timestamps, or arrays of them. */
  public static boolean isTimestamp(Relation.ColumnDefinition column) {
    TypeKind kind = getScalarType(column).kind();
    return kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
  }

  private static DataType getScalarType(Relation.ColumnDefinition column) {
    return column.type().kind().isArray() ? column.type().getElementType() : column.type();
  }
}
