package io.termflow.protocol.model;

import io.termflow.core.schema.Added;
import java.util.List;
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
 * @param timestampUnitNanos the unit of a number in a timestamp column; with 0, in a table that the
 *     first release stored, its digits are a date
 * @param topicId of the topic that had the name at CREATE TABLE, to which {@code startOffsets}
 *     apply; null in a table of an earlier release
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
    @Added @Nullable String topicId) {
  public KafkaSource withResolvedStart(String newTopicId, List<Long> offsets) {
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
        offsets,
        timestampUnitNanos,
        start,
        newTopicId);
  }

  /** Where CREATE TABLE starts each partition: at {@code offset}, or else at {@code timeMillis}. */
  public record Start(@Nullable Long offset, long timeMillis) {}

  public enum Format {
    JSON,
    CSV,
    AVRO
  }
}
