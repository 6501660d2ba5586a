package io.termflow.sql.binder;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.KafkaOptionFormat;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.TimestampUnit;
import io.termflow.sql.ast.RelationKind;
import io.termflow.sql.ast.StatementNode;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Binds the options of a table with {@code connector = 'kafka'}, and their changes. */
final class KafkaOptions {
  private static final int DEFAULT_READER_COUNT = 2;
  private static final int MAX_READER_COUNT = 64;

  private static final List<String> BOOLEAN_VALUES = List.of("true", "false");

  /** The options that ALTER TABLE can change, with their valid values; none for any text. */
  private static final Map<String, List<String>> SETTINGS =
      new TreeMap<>(
          Map.of(
              KafkaSource.ON_ERROR,
              List.of("stop", "skip"),
              KafkaSource.DECIMAL_MODE,
              List.of("string"),
              KafkaSource.FIELD_ALIASES,
              List.of(),
              KafkaSource.TIMESTAMP_UNIT,
              List.of(),
              KafkaSource.ALLOW_MISSING_VALUES,
              BOOLEAN_VALUES,
              KafkaSource.ALLOW_ROUNDING,
              BOOLEAN_VALUES,
              KafkaSource.MISSING_SNAPSHOT_ROWS,
              List.of("stop", "delete", "force_delete", "keep"),
              KafkaSource.ALLOW_COMPACTION,
              BOOLEAN_VALUES));

  private static final List<String> READER_OPTIONS =
      List.of("bootstrap_servers", "connection", "schema_registry_url", "readers");

  private KafkaOptions() {}

  static boolean changesSettings(Relation.Table table, StatementNode.AlterRelation alter) {
    return table.kafka() != null
        && alter.options().stream()
            .anyMatch(
                option ->
                    SETTINGS.containsKey(option.name()) || READER_OPTIONS.contains(option.name()));
  }

  static BoundStatement bindSettings(Relation.Table table, Options options, boolean isReset) {
    List<String> removedNames =
        SETTINGS.keySet().stream()
            .filter(name -> isReset && options.takeList(name) != null)
            .toList();
    Map<String, String> settings = takeSettings(options);
    KafkaSource.Endpoint endpoint =
        takeChangedEndpoint(options, Objects.requireNonNull(table.kafka()), isReset);
    int readerCount =
        isReset && options.takeList("readers") != null
            ? DEFAULT_READER_COUNT
            : options.takeCount("readers", MAX_READER_COUNT, 0);
    if (options.takeList("retention") != null || options.takeList("partitions") != null) {
      throw TermflowException.createUnsupported(
          "changing retention or partitions together with an option of the Kafka input");
    }
    options.checkAllTaken();
    if (settings.containsKey(KafkaSource.TIMESTAMP_UNIT)) {
      checkTimestampUnits(
          Objects.requireNonNull(table.kafka()).withSettings(settings, removedNames),
          table.columns());
    }
    if (settings.containsKey(KafkaSource.FIELD_ALIASES)) {
      checkFieldAliases(
          Objects.requireNonNull(table.kafka()).withSettings(settings, removedNames),
          table.columns());
    }
    return new BoundStatement.SetInputSettings(
        table, settings, removedNames, endpoint, readerCount);
  }

  /** Returns null if the statement changes neither the brokers nor the schema registry. */
  private static KafkaSource.@Nullable Endpoint takeChangedEndpoint(
      Options options, KafkaSource source, boolean isReset) {
    if (isReset) {
      for (String name : READER_OPTIONS) {
        if (!name.equals("readers") && options.takeList(name) != null) {
          throw new TermflowException(
              SqlState.INVALID_PARAMETER_VALUE,
              "option \"" + name + "\" has no default; set another value instead");
        }
      }
      return null;
    }
    String servers = KafkaOptionFormat.BOOTSTRAP_SERVERS.takeValue(options::takeText);
    String connection = KafkaOptionFormat.CONNECTION.takeValue(options::takeText);
    if (servers != null && connection != null) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "options \"bootstrap_servers\" and \"connection\" exclude each other");
    }
    boolean keepsBrokers = servers == null && connection == null;
    if (keepsBrokers) {
      servers = source.bootstrapServers();
      connection = source.connection();
    }
    var endpoint =
        new KafkaSource.Endpoint(
            servers,
            connection,
            takeRegistryUrl(options, source.format(), connection, source.schemaRegistryUrl()));
    return keepsBrokers && endpoint.equals(source.getEndpoint()) ? null : endpoint;
  }

  /** A connection file names its own registry, so that no statement can redirect its password. */
  private static @Nullable String takeRegistryUrl(
      Options options,
      KafkaSource.Format format,
      @Nullable String connection,
      @Nullable String currentUrl) {
    if (!format.needsRegistry() || connection != null) {
      return null;
    }
    String url = KafkaOptionFormat.SCHEMA_REGISTRY_URL.takeValue(options::takeText);
    if (url == null && currentUrl == null) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "format "
              + format.name().toLowerCase(Locale.ROOT)
              + " needs the option \"schema_registry_url\"");
    }
    return url == null ? currentUrl : url;
  }

  static BoundStatement bindResume(BindContext context, StatementNode.ResumeTable resume) {
    if (resume.isIfExists() && context.findRelation(resume.name()) == null) {
      return new BoundStatement.Skipped(
          "ALTER TABLE",
          "relation " + Errors.quoteName(resume.name()) + " does not exist, skipping");
    }
    var table =
        (Relation.Table)
            DefinitionBinder.checkKind(
                context.getRelation(resume.name()), resume.name(), RelationKind.TABLE);
    if (table.source() != null && resume.partition() != null) {
      throw TermflowException.createUnsupported("RESUME PARTITION for the table of a source");
    }
    if (table.kafka() == null && table.source() == null) {
      throw new TermflowException(
          SqlState.WRONG_OBJECT_TYPE,
          "table " + Errors.quoteName(resume.name()) + " has no connector to resume");
    }
    try {
      return new BoundStatement.ResumeTable(
          table,
          resume.partition() == null || resume.offset() == null
              ? Map.of()
              : Map.of(Integer.valueOf(resume.partition()), Long.valueOf(resume.offset())));
    } catch (NumberFormatException _) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "partition " + resume.partition() + " or offset " + resume.offset() + " is out of range");
    }
  }

  private static Map<String, String> takeSettings(Options options) {
    Map<String, String> settings = new TreeMap<>();
    SETTINGS.forEach(
        (name, values) -> {
          if (values.isEmpty()) {
            if (options.takeText(name) instanceof String text) {
              settings.put(name, text);
            }
          } else if (values.equals(BOOLEAN_VALUES)) {
            if (options.takeList(name) instanceof List<String> list) {
              settings.put(name, Boolean.toString(options.parseBoolean(name, list)));
            }
          } else if (takeMatching(
                  options, name, "(?i)" + String.join("|", values), String.join(" or ", values))
              instanceof String text) {
            settings.put(name, text.toLowerCase(Locale.ROOT));
          }
        });
    return settings;
  }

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
    String topic = KafkaOptionFormat.TOPIC.takeValue(options::takeText);
    String servers = KafkaOptionFormat.BOOTSTRAP_SERVERS.takeValue(options::takeText);
    String connection = KafkaOptionFormat.CONNECTION.takeValue(options::takeText);
    String format =
        takeMatching(
            options,
            "format",
            "(?i)json|csv|avro|protobuf|bytes",
            "json, csv, avro, protobuf or bytes");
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
    var recordFormat = KafkaSource.Format.valueOf(format.toUpperCase(Locale.ROOT));
    if (recordFormat == KafkaSource.Format.PROTOBUF && "debezium".equalsIgnoreCase(envelope)) {
      throw TermflowException.createUnsupported("envelope debezium in format protobuf");
    }
    String registryUrl = takeRegistryUrl(options, recordFormat, connection, null);
    KafkaSource source =
        new KafkaSource(
                topic,
                servers,
                connection,
                recordFormat,
                delimiter == null ? ',' : delimiter.charAt(0),
                readerCount,
                zone.getId(),
                "debezium".equalsIgnoreCase(envelope),
                registryUrl,
                List.of(),
                TimestampUnit.MILLISECOND_NANOS,
                takeStart(options, zone, "debezium".equalsIgnoreCase(envelope)),
                null)
            .withSettings(takeSettings(options), List.of());
    checkTimestampUnits(source, columns);
    checkFieldAliases(source, columns);
    return source;
  }

  private static void checkFieldAliases(
      KafkaSource source, List<Relation.ColumnDefinition> columns) {
    source
        .parseFieldAliases()
        .forEach(
            (field, name) -> {
              if (!source.isDebezium() && !source.format().needsRegistry()) {
                throw new TermflowException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "option \"field_aliases\" needs format avro or protobuf, or envelope debezium");
              } else if (columns.stream()
                  .noneMatch(column -> column.isMember() && column.name().equals(name))) {
                throw new TermflowException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "option \"field_aliases\" assigns field "
                        + Errors.quoteName(field)
                        + " to "
                        + Errors.quoteName(name)
                        + ", which is not a column of the table");
              }
            });
  }

  private static void checkTimestampUnits(
      KafkaSource source, List<Relation.ColumnDefinition> columns) {
    String option = source.settings().get(KafkaSource.TIMESTAMP_UNIT);
    if (option == null) {
      return;
    } else if (source.format() == KafkaSource.Format.CSV) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "option \"timestamp_unit\" does not apply to format csv");
    }
    for (String name : TimestampUnit.parseOption(option).keySet()) {
      if (!name.equals(TimestampUnit.ALL_COLUMNS)
          && columns.stream()
              .noneMatch(
                  column ->
                      column.isMember()
                          && column.name().equals(name)
                          && TimestampUnit.isTimestamp(column))) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "option \"timestamp_unit\" names "
                + Errors.quoteName(name)
                + ", which is not a timestamp column of the table");
      }
    }
    for (Relation.ColumnDefinition column : columns) {
      if (source.format() == KafkaSource.Format.JSON
          && !column.isDropped()
          && TimestampUnit.forColumn(source, column).certainty()
              == TimestampUnit.Certainty.AMBIGUOUS) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "the unit of column "
                + Errors.quoteName(column.name())
                + " is ambiguous, because Debezium sends milliseconds if its precision in the source is at most 3; declare it, as in timestamp_unit = '"
                + option
                + ", "
                + column.name()
                + " = milliseconds'");
      }
    }
  }

  /**
   * Returns null for offset 0: by default a Debezium table needs all events, which begin with its
   * snapshot.
   */
  private static KafkaSource.@Nullable Start takeStart(
      Options options, ZoneId zone, boolean isDebezium) {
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
    if (offset == null && isDebezium) {
      return null;
    }
    return new KafkaSource.Start(
        switch (Objects.requireNonNullElse(offset, "earliest")) {
          case "earliest" -> 0L;
          case "latest" -> Long.MAX_VALUE;
          default -> Long.parseLong(offset);
        },
        0);
  }

  private static @Nullable String takeMatching(
      Options options, String name, String pattern, String expected) {
    return KafkaOptionFormat.checkValue(name, options.takeText(name), pattern, expected);
  }
}
