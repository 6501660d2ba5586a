/**
 * Copies Kafka topics into tables, and the changes of views into topics, on the frontends.
 *
 * <p>{@link KafkaService} runs a frontend's readers. Each has a {@link ReaderSession}, whose {@link
 * PartitionWriter} stores the records of a partition exactly once. {@link KafkaSinkConnector} is
 * the entry of the sinks.
 */
package io.termflow.connector.kafka;
