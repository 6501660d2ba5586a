/**
 * The samples that a scrape of a frontend returns.
 *
 * <p>{@link MetricSet} collects them, and {@link KafkaMetrics} adds those of the Kafka readers.
 */
package io.termflow.frontend.metrics;
