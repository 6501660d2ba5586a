package io.termflow.sql.binder;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.time.ZoneId;
import java.util.List;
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
    if (hasKey) {
      throw TermflowException.createUnsupported("a primary key on a Kafka table");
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
    String format = takeMatching(options, "format", "(?i)json|csv", "json or csv");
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
    return new KafkaSource(
        topic,
        servers,
        connection,
        isCsv ? KafkaSource.Format.CSV : KafkaSource.Format.JSON,
        delimiter == null ? ',' : delimiter.charAt(0),
        readerCount,
        zone.getId());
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
