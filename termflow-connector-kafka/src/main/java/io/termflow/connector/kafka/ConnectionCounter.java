package io.termflow.connector.kafka;

import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.Metric;

/** Notices the new connections of a consumer, which it reports only in its metrics. */
final class ConnectionCounter {
  private final Metric createdConnections;
  private long connectionCount;

  ConnectionCounter(Consumer<?, ?> consumer) {
    createdConnections =
        consumer.metrics().values().stream()
            .filter(
                metric ->
                    metric.metricName().name().equals("connection-creation-total")
                        && metric.metricName().group().equals("consumer-metrics"))
            .findFirst()
            .orElseThrow();
  }

  /** Returns whether the consumer has connected to a broker since the previous call. */
  boolean pollNewConnection() {
    long previousCount = connectionCount;
    connectionCount = ((Number) createdConnections.metricValue()).longValue();
    return connectionCount != previousCount;
  }
}
