package io.termflow.frontend.copy;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.ValueFormat;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The dates, times and durations that Avro, Kafka Connect and Debezium encode as integers. */
public final class TemporalNumbers {
  /** Debezium's values for PostgreSQL's infinities are at least this far from 0. */
  private static final long INFINITE_TIMESTAMP = 9_223_372_036_825_200_000L;

  private static final long INFINITE_DATE = 2_146_000_000;

  private TemporalNumbers() {}

  /** Returns {@code value} in SQL's text format, or null if {@code typeName} is not temporal. */
  public static @Nullable String formatNumber(String typeName, long value) {
    return switch (typeName) {
      case "date", "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" ->
          formatDate(value);
      case "timestamp-millis",
          "local-timestamp-millis",
          "io.debezium.time.Timestamp",
          "org.apache.kafka.connect.data.Timestamp" ->
          formatTimestamp(value, ChronoUnit.MILLIS);
      case "timestamp-micros", "local-timestamp-micros", "io.debezium.time.MicroTimestamp" ->
          formatTimestamp(value, ChronoUnit.MICROS);
      case "timestamp-nanos", "local-timestamp-nanos", "io.debezium.time.NanoTimestamp" ->
          formatTimestamp(value, ChronoUnit.NANOS);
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
        findInfinity(day, INFINITE_DATE), () -> LocalDate.ofEpochDay(day).toString());
  }

  static @Nullable String findInfiniteTimestamp(long value) {
    return findInfinity(value, INFINITE_TIMESTAMP);
  }

  static String formatDuration(long micros) {
    return ValueFormat.create(DataType.INTERVAL, ZoneOffset.UTC)
        .formatValue(Intervals.toValue(new Interval(0, 0, micros)));
  }

  private static String formatTimestamp(long value, ChronoUnit unit) {
    return Objects.requireNonNullElseGet(
        findInfiniteTimestamp(value), () -> Instant.EPOCH.plus(value, unit).toString());
  }

  private static @Nullable String findInfinity(long value, long threshold) {
    return value >= threshold ? "infinity" : value <= -threshold ? "-infinity" : null;
  }
}
