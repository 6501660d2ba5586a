package io.termflow.protocol.model;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The Kafka topic that feeds a table. It holds no secret: those are in the frontends' connection
 * files.
 *
 * @param bootstrapServers null if {@code connection} is set
 * @param connection the name of a file with the client's settings, or null
 * @param readerCount reader {@code i} reads the Kafka partitions that are {@code i} modulo this
 *     count
 * @param timeZone for timestamps without an offset
 * @param startOffsets by Kafka partition, where reading starts; 0 for the partitions after these
 * @param timestampUnitNanos the unit of a number in a timestamp column, unless {@code settings}
 *     have one; with 0, in a table that the first release stored, its digits are a date
 * @param topicId of the topic that had the name at CREATE TABLE, to which {@code startOffsets}
 *     apply; null in a table of an earlier release
 * @param settings the options that ALTER TABLE can change, by name, if the user has set them
 * @param stops ordered by partition
 * @param resumeCount rises with each ALTER TABLE ... RESUME, which restarts the readers
 * @param failures ordered by reader
 */
public record KafkaSource(
    String topic,
    @Nullable String bootstrapServers,
    @Nullable String connection,
    Format format,
    int delimiter,
    int readerCount,
    String timeZone,
    @Added boolean isDebezium,
    @Added @Nullable String schemaRegistryUrl,
    @Added List<Long> startOffsets,
    @Added long timestampUnitNanos,
    @Added @Nullable Start start,
    @Added @Nullable String topicId,
    @Added Map<String, String> settings,
    @Added List<InputStop> stops,
    @Added long resumeCount,
    @Added @Since(2) List<InputFailure> failures) {
  public static final String ON_ERROR = "on_error";
  public static final String ALLOW_COMPACTION = "allow_compaction";
  public static final String ALLOW_MISSING_VALUES = "allow_missing_values";
  public static final String ALLOW_ROUNDING = "allow_rounding";
  public static final String DECIMAL_MODE = "decimal_mode";
  public static final String FIELD_ALIASES = "field_aliases";
  public static final String TIMESTAMP_UNIT = "timestamp_unit";

  /** What a Debezium table does with the rows that a new snapshot omits. */
  public static final String MISSING_SNAPSHOT_ROWS = "missing_snapshot_rows";

  /** A source without settings and stops. */
  public KafkaSource(
      String topic,
      @Nullable String bootstrapServers,
      @Nullable String connection,
      Format format,
      int delimiter,
      int readerCount,
      String timeZone,
      boolean isDebezium,
      @Nullable String schemaRegistryUrl,
      List<Long> startOffsets,
      long timestampUnitNanos,
      @Nullable Start start,
      @Nullable String topicId) {
    this(
        topic,
        bootstrapServers,
        connection,
        format,
        delimiter,
        readerCount,
        timeZone,
        isDebezium,
        schemaRegistryUrl,
        startOffsets,
        timestampUnitNanos,
        start,
        topicId,
        Map.of(),
        List.of(),
        0,
        List.of());
  }

  /** Returns whether the readers report and pass what they cannot apply, instead of stopping. */
  public boolean skipsErrors() {
    return settings.getOrDefault(ON_ERROR, "stop").equals("skip");
  }

  /** Returns the value of the Boolean setting {@code name}, which is false by default. */
  public boolean isEnabled(String name) {
    return "true".equals(settings.get(name));
  }

  /**
   * Returns, by field, the column that the setting field_aliases assigns as {@code COLUMN = FIELD}.
   */
  public Map<String, String> parseFieldAliases() {
    String option = settings.get(FIELD_ALIASES);
    Map<String, String> columns = new HashMap<>();
    for (String entry : option == null ? new String[0] : option.split(",", -1)) {
      String[] names = entry.split("=", -1);
      if (names.length != 2
          || names[1].isBlank()
          || columns.put(names[1].strip(), names[0].strip()) != null) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid value for option \"field_aliases\": expected COLUMN = FIELD, separated by commas and with each field once");
      }
    }
    return columns;
  }

  public @Nullable InputStop findStop(int partition) {
    return stops.stream().filter(stop -> stop.partition() == partition).findFirst().orElse(null);
  }

  public KafkaSource withResolvedStart(String newTopicId, List<Long> offsets) {
    return copyWith(offsets, newTopicId, settings, stops, resumeCount, failures);
  }

  public KafkaSource withSettings(Map<String, String> changed, List<String> removedNames) {
    Map<String, String> merged = new TreeMap<>(settings);
    removedNames.forEach(merged::remove);
    merged.putAll(changed);
    return copyWith(startOffsets, topicId, merged, stops, resumeCount, failures);
  }

  /** {@code added} replace the stops of their partitions. */
  public KafkaSource withStops(
      List<InputStop> added, List<Integer> clearedPartitions, long newResumeCount) {
    Map<Integer, InputStop> merged = new TreeMap<>();
    stops.forEach(stop -> merged.put(stop.partition(), stop));
    clearedPartitions.forEach(merged::remove);
    added.forEach(stop -> merged.put(stop.partition(), stop));
    return copyWith(
        startOffsets, topicId, settings, List.copyOf(merged.values()), newResumeCount, failures);
  }

  public @Nullable InputFailure findFailure(int readerIndex) {
    return failures.stream()
        .filter(failure -> failure.readerIndex() == readerIndex)
        .findFirst()
        .orElse(null);
  }

  /** A null {@code failure} removes that of the reader. */
  public KafkaSource withFailure(int readerIndex, @Nullable InputFailure failure) {
    List<InputFailure> merged =
        Stream.concat(
                failures.stream().filter(other -> other.readerIndex() != readerIndex),
                Stream.ofNullable(failure))
            .sorted(Comparator.comparingInt(InputFailure::readerIndex))
            .toList();
    return copyWith(startOffsets, topicId, settings, stops, resumeCount, merged);
  }

  /** Returns the time since which a stop or a failure has withheld input, if there is one. */
  public OptionalLong findFreshMillis() {
    return Stream.concat(
            stops.stream().map(InputStop::freshMillis),
            failures.stream().map(InputFailure::freshMillis))
        .mapToLong(Long::longValue)
        .filter(millis -> millis != 0)
        .min();
  }

  /** Removes the failures too. */
  public KafkaSource withoutStops() {
    return copyWith(startOffsets, topicId, settings, List.of(), resumeCount, List.of());
  }

  private KafkaSource copyWith(
      List<Long> newStartOffsets,
      @Nullable String newTopicId,
      Map<String, String> newSettings,
      List<InputStop> newStops,
      long newResumeCount,
      List<InputFailure> newFailures) {
    return new KafkaSource(
        topic,
        bootstrapServers,
        connection,
        format,
        delimiter,
        readerCount,
        timeZone,
        isDebezium,
        schemaRegistryUrl,
        newStartOffsets,
        timestampUnitNanos,
        start,
        newTopicId,
        newSettings,
        newStops,
        newResumeCount,
        newFailures);
  }

  /** Where CREATE TABLE starts each partition: at {@code offset}, or else at {@code timeMillis}. */
  public record Start(@Nullable Long offset, long timeMillis) {}

  public enum Format {
    JSON,
    CSV,
    AVRO
  }
}
