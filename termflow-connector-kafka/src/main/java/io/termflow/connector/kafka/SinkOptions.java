package io.termflow.connector.kafka;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.KafkaOptionFormat;
import io.termflow.protocol.runtime.NodeConfig;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The options of a Kafka sink.
 *
 * @param partitionCount of a topic that the sink creates; null for the brokers' default
 */
record SinkOptions(
    String topic,
    @Nullable String bootstrapServers,
    @Nullable String connection,
    boolean isAvro,
    @Nullable String schemaRegistryUrl,
    Envelope envelope,
    @Nullable Integer partitionCount) {
  enum Envelope {
    UPSERT,
    DEBEZIUM,
    APPEND
  }

  static SinkOptions parseOptions(Map<String, String> options) {
    Map<String, String> remaining = new TreeMap<>(options);
    String topic = KafkaOptionFormat.TOPIC.takeValue(remaining::remove);
    String servers = KafkaOptionFormat.BOOTSTRAP_SERVERS.takeValue(remaining::remove);
    String connection = KafkaOptionFormat.CONNECTION.takeValue(remaining::remove);
    String format = takeMatching(remaining, "format", "(?i)json|avro", "json or avro");
    String envelope =
        takeMatching(
            remaining, "envelope", "(?i)upsert|debezium|append", "upsert, debezium or append");
    String partitions =
        takeMatching(remaining, "partitions", "[1-9]\\d{0,2}", "an integer from 1 to 999");
    boolean isAvro = "avro".equalsIgnoreCase(format);
    // A connection file names its own registry, so that no statement can redirect its password.
    boolean needsRegistry = isAvro && connection == null;
    String registryUrl =
        needsRegistry ? KafkaOptionFormat.SCHEMA_REGISTRY_URL.takeValue(remaining::remove) : null;
    if (!remaining.isEmpty()) {
      throw createError("option \"" + remaining.keySet().iterator().next() + "\" not recognized");
    } else if (topic == null || (servers == null) == (connection == null)) {
      throw createError(
          "a Kafka sink needs the option \"topic\", and either \"bootstrap_servers\" or \"connection\"");
    } else if (needsRegistry && registryUrl == null) {
      throw createError("format avro needs the option \"schema_registry_url\"");
    }
    return new SinkOptions(
        topic,
        servers,
        connection,
        isAvro,
        registryUrl,
        envelope == null ? Envelope.UPSERT : Envelope.valueOf(envelope.toUpperCase(Locale.ROOT)),
        partitions == null ? null : Integer.valueOf(partitions));
  }

  ClientSettings loadSettings(NodeConfig node) {
    return new ClientSettings(
        bootstrapServers, connection, ClientSettings.getConnectionDirectory(node));
  }

  private static @Nullable String takeMatching(
      Map<String, String> options, String name, String pattern, String expected) {
    return KafkaOptionFormat.checkValue(name, options.remove(name), pattern, expected);
  }

  private static TermflowException createError(String message) {
    return new TermflowException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
