package io.termflow.sql.binder;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Binds the options of {@code CREATE TABLE ... WITH (connector = 'kafka', ...)}. */
final class KafkaOptions {
  private static final int DEFAULT_READER_COUNT = 2;
  private static final int MAX_READER_COUNT = 64;
  private static final String SERVER = "[\\w.\\[\\]:-]+:\\d{1,5}";

  private KafkaOptions() {}

  /** Returns null for a table without a connector. */
  static @Nullable KafkaSource takeSource(
      Options options, List<Relation.ColumnDefinition> columns, boolean hasKey, ZoneId zone) {
    String connector = options.takeText("connector");
    if (connector == null) {
      return null;
    }
    if (!connector.equalsIgnoreCase("kafka")) {
      throw TermflowException.createUnsupported("connector \"" + connector + "\"");
    }

    if (columns.stream().anyMatch(column -> column.defaultValue() != null)) {
      throw TermflowException.createUnsupported("a column DEFAULT on a Kafka table");
    }
    String topic = takeMatching(options, "topic", "[\\w.-]{1,249}", "a Kafka topic name");
    String servers =
        takeMatching(
            options,
            "bootstrap_servers",
            SERVER + "(, ?" + SERVER + "){0,99}",
            "HOST:PORT, separated by commas");
    String connection =
        takeMatching(
            options, "connection", "[\\w-]{1,100}", "a name of letters, digits, \"_\" and \"-\"");
    String format = takeMatching(options, "format", "(?i)json|csv|avro", "json, csv or avro");
    boolean isCsv = "csv".equalsIgnoreCase(format);
    String delimiter =
        isCsv
            ? takeMatching(
                options, "delimiter", "[\\t -~&&[^\"]]", "one ASCII character other than a quote")
            : null;
    int readerCount = options.takeCount("readers", MAX_READER_COUNT, DEFAULT_READER_COUNT);
    if (topic == null || format == null || (servers == null) == (connection == null)) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a Kafka table needs the options \"topic\" and \"format\", and either \"bootstrap_servers\" or \"connection\"");
    }
    String envelope =
        takeMatching(options, "envelope", "(?i)upsert|debezium", "upsert or debezium");
    if (hasKey && isCsv) {
      throw TermflowException.createUnsupported("a primary key on a Kafka table in CSV");
    }
    if (envelope != null && !hasKey) {
      throw new TermflowException(
          SqlState.INVALID_TABLE_DEFINITION,
          "a Kafka table with envelope " + envelope + " needs a primary key");
    }
    // A connection file names its own registry, so that no statement can redirect its password.
    boolean needsRegistry = format.equalsIgnoreCase("avro") && connection == null;
    String registryUrl =
        needsRegistry
            ? takeMatching(
                options,
                "schema_registry_url",
                "https?://[\\w.\\[\\]:/-]{1,500}",
                "an HTTP URL without credentials")
            : null;
    if (needsRegistry && registryUrl == null) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, "format avro needs the option \"schema_registry_url\"");
    }
    String unit =
        isCsv
            ? null
            : takeMatching(
                options,
                "timestamp_unit",
                "(milli|micro|nano)?seconds",
                "seconds, milliseconds, microseconds or nanoseconds");
    return new KafkaSource(
        topic,
        servers,
        connection,
        KafkaSource.Format.valueOf(format.toUpperCase(Locale.ROOT)),
        delimiter == null ? ',' : delimiter.charAt(0),
        readerCount,
        zone.getId(),
        "debezium".equalsIgnoreCase(envelope),
        registryUrl,
        List.of(),
        (unit == null ? TimeUnit.MILLISECONDS : TimeUnit.valueOf(unit.toUpperCase(Locale.ROOT)))
            .toNanos(1),
        takeStart(options, zone),
        null);
  }

  /** Returns null for the start of the topic. */
  private static KafkaSource.@Nullable Start takeStart(Options options, ZoneId zone) {
    String offset =
        takeMatching(
            options, "start_offset", "earliest|latest|\\d{1,18}", "earliest, latest or an offset");
    String time = options.takeText("start_time");
    if (offset != null && time != null) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "options \"start_offset\" and \"start_time\" exclude each other");
    }
    if (time != null) {
      long micros =
          ValueFormat.create(DataType.TIMESTAMPTZ, zone)
              .parseValue(Utf8.encode(time), false)
              .getLong();
      return new KafkaSource.Start(null, Math.max(0, Math.ceilDiv(micros, 1000)));
    }
    return offset == null
        ? null
        : new KafkaSource.Start(
            switch (offset) {
              case "earliest" -> 0L;
              case "latest" -> Long.MAX_VALUE;
              default -> Long.parseLong(offset);
            },
            0);
  }

  /** The error omits the value, which could be a misplaced secret. */
  private static @Nullable String takeMatching(
      Options options, String name, String pattern, String expected) {
    String text = options.takeText(name);
    if (text != null && !text.matches(pattern)) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for option \"" + name + "\": expected " + expected);
    }
    return text;
  }
}
