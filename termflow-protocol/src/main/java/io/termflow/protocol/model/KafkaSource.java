package io.termflow.protocol.model;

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
 */
public record KafkaSource(
    String topic,
    @Nullable String bootstrapServers,
    @Nullable String connection,
    Format format,
    int delimiter,
    int readerCount,
    String timeZone) {
  public enum Format {
    JSON,
    CSV
  }
}
