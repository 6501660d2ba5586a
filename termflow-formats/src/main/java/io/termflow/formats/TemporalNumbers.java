package io.termflow.formats;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.ValueFormat;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The dates, times and durations that Avro, Kafka Connect and Debezium encode as integers. */
public final class TemporalNumbers {
  /** Debezium's values for PostgreSQL's infinities are at least this far from 0. */
  private static final long INFINITE_TIMESTAMP = 9_223_372_036_825_200_000L;

  private static final long INFINITE_DATE = 2_146_000_000;

  private static final Pattern SIGNED_YEAR =
      Pattern.compile("([+-]\\d{4,10}|0000)(-\\d\\d-\\d\\d.*)");

  private TemporalNumbers() {}

  /** Returns {@code value} in SQL's text format, or null if {@code typeName} is not temporal. */
  public static @Nullable String formatNumber(String typeName, long value) {
    return switch (typeName) {
      case "date", "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" ->
          formatDate(value);
      case "timestamp-millis", "org.apache.kafka.connect.data.Timestamp" ->
          formatTimestamp(value, ChronoUnit.MILLIS, false);
      case "timestamp-micros" -> formatTimestamp(value, ChronoUnit.MICROS, false);
      case "timestamp-nanos" -> formatTimestamp(value, ChronoUnit.NANOS, false);
      case "local-timestamp-millis", "io.debezium.time.Timestamp" ->
          formatTimestamp(value, ChronoUnit.MILLIS, true);
      case "local-timestamp-micros", "io.debezium.time.MicroTimestamp" ->
          formatTimestamp(value, ChronoUnit.MICROS, true);
      case "local-timestamp-nanos", "io.debezium.time.NanoTimestamp" ->
          formatTimestamp(value, ChronoUnit.NANOS, true);
      case "time-millis", "io.debezium.time.Time", "org.apache.kafka.connect.data.Time" ->
          formatDuration(Math.multiplyExact(value, 1000));
      case "time-micros", "io.debezium.time.MicroTime", "io.debezium.time.MicroDuration" ->
          formatDuration(value);
      case "io.debezium.time.NanoTime" -> formatDuration(value / 1000);
      default -> null;
    };
  }

  static String formatDate(long day) {
    return Objects.requireNonNullElseGet(
        findInfinity(day, INFINITE_DATE),
        () -> convertIsoYear(LocalDate.ofEpochDay(day).toString()));
  }

  static @Nullable String findInfiniteTimestamp(long value) {
    return findInfinity(value, INFINITE_TIMESTAMP);
  }

  static String formatDuration(long micros) {
    return ValueFormat.create(DataType.INTERVAL, ZoneOffset.UTC)
        .formatValue(Intervals.toValue(new Interval(0, 0, micros)));
  }

  /**
   * Converts ISO 8601's year with a sign, in which 0 is 1 BC, to SQL's. Other text is unchanged.
   */
  static String convertIsoYear(String text) {
    Matcher matcher = SIGNED_YEAR.matcher(text);
    if (!matcher.matches()) {
      return text;
    }
    long year = Long.parseLong(matcher.group(1));
    return String.format(
        Locale.ROOT,
        "%04d%s%s",
        year > 0 ? year : 1 - year,
        matcher.group(2),
        year > 0 ? "" : " BC");
  }

  /** A local timestamp has no offset, so that the table's time zone applies. */
  private static String formatTimestamp(long value, ChronoUnit unit, boolean isLocal) {
    String infinity = findInfiniteTimestamp(value);
    if (infinity != null) {
      return infinity;
    }
    String text = Instant.EPOCH.plus(value, unit).toString();
    return convertIsoYear(isLocal ? text.substring(0, text.length() - "Z".length()) : text);
  }

  private static @Nullable String findInfinity(long value, long threshold) {
    return value >= threshold ? "infinity" : value <= -threshold ? "-infinity" : null;
  }
}
